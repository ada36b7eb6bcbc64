package io.runflat.transport.multiplex;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import io.runflat.testkit.fuzz.RawPeer;
import io.runflat.testkit.network.SimulatedNetwork;
import io.runflat.transport.ConnectionListener;
import java.util.List;

/** The messages of an accepted shared socket. It is in this module because the test kit depends on the transport. */
class MultiplexerFuzzTest extends FuzzTest {
    private static final Endpoint SERVER = new Endpoint("server", 1);

    @Override
    protected List<byte[]> createSeeds() {
        return List.of(FuzzMessage.encodeInput(
                createMessage("echo", 0, SharedSocket.OPEN),
                createMessage("echo", 1, SharedSocket.OPEN),
                createMessage("", 1, SharedSocket.ACCEPT),
                createMessage("data", 0, SharedSocket.DATA),
                createMessage("", 0, SharedSocket.CLOSE),
                createMessage("data", 1, SharedSocket.DATA)));
    }

    @Override
    protected void runInput(byte[] input) {
        SimulationScheduler scheduler = new SimulationScheduler(1);
        SimulatedNetwork network = new SimulatedNetwork(scheduler);
        SimulatedProcess process = scheduler.createProcess("server");
        List<EventLoop> loops = List.of(process.createLoop("shard-0"), process.createLoop("shard-1"));
        new Multiplexer(1, network.createTransport(process, SERVER), loops)
                .registerService("echo", loops.getLast(), connection -> new ConnectionListener() {
                    @Override
                    public void onMessage(ByteBuf message) {
                        connection.send(connection.allocateMessage(0).writeBytes(message));
                    }

                    @Override
                    public void onClosed(CloseCause cause) {}
                });
        RawPeer peer = new RawPeer(scheduler, network, new Endpoint("peer", 1));
        for (FuzzMessage message : FuzzMessage.decodeInput(input)) {
            peer.connectIfClosed(SERVER, Multiplexer.getServiceName(0));
            peer.sendMessage(Multiplexer.getServiceName(0), message.payload());
            scheduler.runForMs(message.selector());
        }
        scheduler.runForMs(1_000);

        assertThat(process.getAllocatedBytes()).isZero();
    }

    private static FuzzMessage createMessage(String payload, int connectionId, byte type) {
        ByteBuf message = Unpooled.buffer().writeBytes(payload.getBytes(UTF_8));
        return new FuzzMessage(
                1, ByteBufUtil.getBytes(message.writeInt(connectionId).writeByte(type)));
    }
}
