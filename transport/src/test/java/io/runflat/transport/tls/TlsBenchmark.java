package io.runflat.transport.tls;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.runflat.common.Checks;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;

/** Compares the TLS providers on one thread, without sockets. Prints that thread's CPU time for both ends together. */
public final class TlsBenchmark {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long ROUND_NANOS = 1_500_000_000L;

    private record Pair(EmbeddedChannel client, EmbeddedChannel server) {
        static Pair connect(SslContext clientContext, SslContext serverContext) {
            Pair pair = new Pair(
                    new EmbeddedChannel(clientContext.newHandler(ByteBufAllocator.DEFAULT)),
                    new EmbeddedChannel(serverContext.newHandler(ByteBufAllocator.DEFAULT)));
            while (!pair.client.outboundMessages().isEmpty()) {
                transferBytes(pair.client, pair.server);
                transferBytes(pair.server, pair.client);
            }
            return pair;
        }

        void sendMessage(ByteBuf message) {
            client.writeOutbound(message.retainedDuplicate());
            transferBytes(client, server);
            Checks.checkState(server.releaseInbound(), "nothing was decrypted");
        }

        void close() {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private TlsBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=node")
                .rsa2048()
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        for (int round = 0; round < 4; round++) {
            for (SslProvider provider : List.of(SslProvider.JDK, SslProvider.OPENSSL)) {
                List<String> ciphers = List.of("TLS_AES_128_GCM_SHA256");
                SslContext server = SslContextBuilder.forServer(identity.toKeyManagerFactory())
                        .sslProvider(provider)
                        .ciphers(ciphers)
                        .protocols("TLSv1.3")
                        .build();
                SslContext client = SslContextBuilder.forClient()
                        .trustManager(identity.getCertificate())
                        .endpointIdentificationAlgorithm(null)
                        .sslProvider(provider)
                        .ciphers(ciphers)
                        .protocols("TLSv1.3")
                        .build();
                Pair pair = Pair.connect(client, server);
                ByteBuf large = Unpooled.directBuffer().writeZero(256 * 1024);
                ByteBuf small = large.slice(0, 300);
                System.out.printf(
                        "round %d %-7s 256 KiB: %.0f us, 300 B: %.2f us, handshake: %.0f us%n",
                        round,
                        provider,
                        measureMicros(() -> pair.sendMessage(large)),
                        measureMicros(() -> pair.sendMessage(small)),
                        measureMicros(() -> Pair.connect(client, server).close()));
                pair.close();
            }
        }
    }

    private static void transferBytes(EmbeddedChannel source, EmbeddedChannel target) {
        for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
            target.writeInbound(bytes);
        }
    }

    private static double measureMicros(Runnable operation) {
        long startCpuNanos = THREADS.getCurrentThreadCpuTime();
        long endNanos = System.nanoTime() + ROUND_NANOS;
        int operationCount = 0;
        for (; System.nanoTime() < endNanos; operationCount++) {
            operation.run();
        }
        return (THREADS.getCurrentThreadCpuTime() - startCpuNanos) / 1e3 / operationCount;
    }
}
