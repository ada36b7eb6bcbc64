package io.runflat.kafka.connection;

import io.netty.channel.socket.DuplexChannel;
import io.runflat.common.CodeProbes;
import io.runflat.kafka.protocol.ClientSoftware;
import java.util.concurrent.CompletableFuture;

/**
 * Ends a connection when its broker stops. A producer that reverses its retries would reorder the batches that cross
 * the close in transit. So only the output is closed, and the requests are still processed until the client has closed
 * its end. Their batches are forwarded to the leaders, which then recognize the retries. Owned by the connection's
 * loop.
 */
final class LingeringClose {
    /** A producer closes its end after one round trip, or after a pause of its JVM. The process waits for up to 5 s. */
    private static final long TIMEOUT_MS = 4_000;

    private LingeringClose() {}

    static void closeConnection(
            ClientConnection connection,
            ResponseQueue responses,
            boolean hasFetched,
            CompletableFuture<Void> completion) {
        boolean mayReverseRetries = connection.hasReversingProducer()
                || (!hasFetched
                        && ClientSoftware.getSoftware(connection.getChannel()).reversesRetries());
        if (!mayReverseRetries || !(connection.getChannel() instanceof DuplexChannel channel) || !channel.isOpen()) {
            var _ = connection.getChannel().close();
            completion.complete(null);
            return;
        }
        CodeProbes.recordHit("kafka.lingering_close");
        connection.getActivity().markOutputClosed();
        responses.discardOutput(() -> completion.complete(null));
        var _ = channel.shutdownOutput();
        connection.getShard().getLoop().scheduleMs(TIMEOUT_MS, () -> completion.complete(null));
    }
}
