package io.runflat.transport.netty;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the accepted connections of an internal listener that have not shown which protocol they speak. At the limit
 * the oldest is closed: a node identifies itself at once, so idle connections cannot exclude it. Thread-safe.
 */
public final class UnidentifiedConnections {
    private static final AttributeKey<UnidentifiedConnections> OWNER =
            AttributeKey.valueOf(UnidentifiedConnections.class, "owner");

    private final int maxCount;
    private final SequencedSet<Channel> channels = new LinkedHashSet<>();

    public UnidentifiedConnections(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Returns an initializer that counts each channel until {@link NettyTransport#acceptChannel} has identified it. */
    public Consumer<Channel> limitInitializer(Consumer<Channel> initializer) {
        return channel -> {
            channel.attr(OWNER).set(this);
            Channel oldest = addChannel(channel);
            channel.closeFuture().addListener(_ -> markIdentified(channel));
            if (oldest != null) {
                var _ = oldest.close();
            }
            initializer.accept(channel);
        };
    }

    static void markIdentified(Channel channel) {
        UnidentifiedConnections owner = channel.attr(OWNER).getAndSet(null);
        if (owner != null) {
            owner.removeChannel(channel);
        }
    }

    private synchronized @Nullable Channel addChannel(Channel channel) {
        channels.add(channel);
        return channels.size() > maxCount ? channels.removeFirst() : null;
    }

    private synchronized void removeChannel(Channel channel) {
        channels.remove(channel);
    }
}
