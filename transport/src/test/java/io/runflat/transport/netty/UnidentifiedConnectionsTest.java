package io.runflat.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnidentifiedConnectionsTest {
    @Test
    void closesTheOldestConnectionThatIsStillUnidentified() {
        NettyTransport transport = new NettyTransport("cluster", UnpooledByteBufAllocator.DEFAULT);
        Consumer<Channel> initializer =
                new UnidentifiedConnections(2).limitInitializer(channel -> transport.acceptChannel(channel, _ -> {}));
        List<EmbeddedChannel> channels =
                Stream.generate(EmbeddedChannel::new).limit(4).toList();

        initializer.accept(channels.getFirst());
        channels.getFirst().writeInbound(Unpooled.copyInt(10));
        channels.subList(1, 4).forEach(initializer);

        assertThat(channels).map(Channel::isOpen).containsExactly(true, false, true, true);
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    }
}
