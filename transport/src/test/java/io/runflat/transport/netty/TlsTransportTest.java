package io.runflat.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.ssl.ClientAuth;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.runflat.common.Endpoint;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.ConnectionListener.CloseCause;
import io.runflat.transport.tls.InternalSecurity;
import io.runflat.transport.tls.TlsContext;
import io.runflat.transport.tls.TlsSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class TlsTransportTest {
    private static final String HOST = "127.0.0.1";

    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final List<NettyEventLoop> loops = Stream.of("handshake", "shard", "service", "client")
            .map(name -> NettyEventLoop.start(name, (_, error) -> fatalErrors.add(error)))
            .toList();
    private final ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
    private final X509Bundle authority;

    TlsTransportTest() throws Exception {
        authority = createAuthority();
    }

    @AfterEach
    void stopLoops() {
        loops.forEach(NettyEventLoop::close);
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void exchangesMessagesOfManySizesBetweenNodes() throws Exception {
        Endpoint endpoint = startEchoServer(HOST);
        Random random = new Random(1);
        for (int size : new int[] {1, 100, 16_384, 16_385, 100_000, 5_000_000}) {
            byte[] message = new byte[size];
            random.nextBytes(message);
            assertThat(sendMessage(endpoint, createSettings("node", HOST, authority), message))
                    .isEqualTo(message);
        }
    }

    @Test
    void rejectsInternalRpcWithoutANodeCertificate() throws Exception {
        Endpoint endpoint = startEchoServer(HOST);
        Map<String, String> withoutCertificate =
                Map.of("security.protocol", "SSL", "ssl.truststore.certificates", authority.getCertificatePEM());
        for (Map<String, String> settings : List.of(
                createSettings("client", HOST, authority),
                createSettings("node", HOST, createAuthority()),
                withoutCertificate,
                Map.<String, String>of())) {
            assertThat(sendMessage(endpoint, settings, new byte[1])).isInstanceOf(CloseCause.class);
        }
    }

    @Test
    void verifiesTheHostNameUnlessDisabled() throws Exception {
        Endpoint endpoint = startEchoServer("192.0.2.1");
        Map<String, String> settings = createSettings("node", HOST, authority);
        // RESET would count as evidence that the peer's process has ended.
        assertThat(sendMessage(endpoint, settings, new byte[1])).isEqualTo(CloseCause.FAILED);

        settings.put("ssl.endpoint.identification.algorithm", "");
        assertThat(sendMessage(endpoint, settings, new byte[1])).isEqualTo(new byte[1]);
    }

    @Test
    void closesAConnectionThatStartsNoHandshake() throws Exception {
        TlsContext context = TlsContext.loadForListener(
                new TlsSettings(createSettings("node", HOST, authority)::get), ClientAuth.NONE);
        Endpoint endpoint =
                bindListener(new TlsAcceptor(context, 100, loops, _ -> fatalErrors.add(new AssertionError())));
        try (Socket socket = new Socket(InetAddress.ofLiteral(HOST), endpoint.port())) {
            assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(10);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void skipsTheHandshakeOfAClientThatClosedInTheBacklog() throws Exception {
        Endpoint endpoint = startEchoServer(HOST);
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), hello);
        CompletableFuture<Void> loopBlocked = new CompletableFuture<>();
        CompletableFuture<Void> clientClosed = new CompletableFuture<>();
        loops.getFirst().execute(() -> {
            loopBlocked.complete(null);
            clientClosed.join();
        });
        loopBlocked.get();

        try (Socket socket = new Socket(InetAddress.ofLiteral(HOST), endpoint.port())) {
            socket.getOutputStream().write(hello.array(), 0, hello.position());
            socket.shutdownOutput();
            clientClosed.complete(null);
            // A close with unread input resets the connection.
            assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketException.class);
        } finally {
            clientClosed.complete(null);
        }
    }

    /** Like that of a resumed session, a certificate that is itself trusted passes the handshake without a check. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsAnExpiredCertificateThatTheHandshakeDidNotCheck(boolean isExpired) throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=client")
                .setIsCertificateAuthority(true)
                .notBefore(Instant.EPOCH)
                .notAfter(
                        isExpired ? Instant.EPOCH.plusSeconds(1) : Instant.now().plusSeconds(3_600))
                .buildSelfSigned();
        Map<String, String> settings = createSettings("node", HOST, authority);
        settings.put("ssl.truststore.certificates", identity.getCertificatePEM());
        TlsContext context = TlsContext.loadForListener(new TlsSettings(settings::get), ClientAuth.REQUIRE);
        Endpoint endpoint = bindListener(new TlsAcceptor(context, 10_000, List.of(loops.get(1)), channel -> {
            var _ = channel.writeAndFlush(channel.alloc().buffer().writeByte(7));
        }));
        SSLContext client = SSLContext.getInstance("TLS");
        client.init(
                identity.toKeyManagerFactory().getKeyManagers(), new TrustManager[] {authority.toTrustManager()}, null);

        try (Socket socket = client.getSocketFactory().createSocket(InetAddress.ofLiteral(HOST), endpoint.port())) {
            assertThat(socket.getInputStream().read()).isEqualTo(isExpired ? -1 : 7);
        }
    }

    private Endpoint startEchoServer(String certifiedAddress) throws Exception {
        TlsContext context = TlsContext.loadForListener(
                new TlsSettings(createSettings("node", certifiedAddress, authority)::get), ClientAuth.OPTIONAL);
        NettyTransport server = new NettyTransport(
                "cluster",
                allocator,
                InternalSecurity.createMutualTls(_ -> context, subject -> subject, Set.of("CN=node")));
        server.registerService(
                "echo",
                loops.get(2),
                connection -> createListener(
                        message -> connection.send(connection.allocateMessage(0).writeBytes(message)), _ -> {}));
        return bindListener(new TlsAcceptor(context, 10_000, List.of(loops.get(1)), server::acceptChannel));
    }

    private Endpoint bindListener(TlsAcceptor acceptor) throws IOException {
        return new Endpoint(
                HOST,
                SocketListener.bind(
                                new Endpoint(HOST, 0),
                                loops.getFirst(),
                                List.of(loops.getFirst()),
                                allocator,
                                acceptor::acceptChannel)
                        .getPort());
    }

    /** Returns the echoed bytes or the {@link CloseCause}. */
    private Object sendMessage(Endpoint endpoint, Map<String, String> settings, byte[] message) throws Exception {
        NettyTransport client = new NettyTransport("cluster", allocator, InternalSecurity.loadClientSettings(settings));
        CompletableFuture<Object> result = new CompletableFuture<>();
        loops.getLast().execute(() -> {
            Connection connection = client.connect(
                    endpoint,
                    "echo",
                    loops.getLast(),
                    createListener(echo -> result.complete(ByteBufUtil.getBytes(echo)), result::complete));
            connection.send(connection.allocateMessage(message.length).writeBytes(message));
        });
        return result.get();
    }

    private Map<String, String> createSettings(String commonName, String address, X509Bundle issuer) throws Exception {
        X509Bundle identity = new CertificateBuilder()
                .subject("CN=" + commonName)
                .addSanIpAddress(address)
                .buildIssuedBy(issuer);
        return new HashMap<>(Map.of(
                "security.protocol", "SSL",
                "ssl.keystore.key", identity.getPrivateKeyPEM(),
                "ssl.keystore.certificate.chain", identity.getCertificatePEM(),
                "ssl.truststore.certificates", authority.getCertificatePEM()));
    }

    private static X509Bundle createAuthority() throws Exception {
        return new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    private static ConnectionListener createListener(Consumer<ByteBuf> onMessage, Consumer<CloseCause> onClosed) {
        return new ConnectionListener() {
            @Override
            public void onMessage(ByteBuf message) {
                onMessage.accept(message);
            }

            @Override
            public void onClosed(CloseCause cause) {
                onClosed.accept(cause);
            }
        };
    }
}
