package io.runflat.server.metrics;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.server.overview.PageFile;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one HTTP request per connection. Owned by one event loop, which answers the probes itself, so that they never
 * wait for a scrape.
 */
final class HttpEndpoint {
    private static final Logger LOG = LoggerFactory.getLogger(HttpEndpoint.class);
    static final int MAX_CONNECTION_COUNT = 32;
    private static final long CONNECTION_TIMEOUT_MS = 30_000;

    private final EventLoop loop;
    private final Supplier<CompletableFuture<byte[]>> metrics;
    private final Supplier<Optional<String>> livenessProblem;
    private final Supplier<Optional<String>> readinessProblem;
    private final Map<String, PageFile> pageFiles;
    private final Supplier<Optional<CompletableFuture<byte[]>>> overview;
    private final SequencedSet<Channel> channels = new LinkedHashSet<>();

    HttpEndpoint(
            EventLoop loop,
            Supplier<CompletableFuture<byte[]>> metrics,
            Supplier<Optional<String>> livenessProblem,
            Supplier<Optional<String>> readinessProblem,
            Map<String, PageFile> pageFiles,
            Supplier<Optional<CompletableFuture<byte[]>>> overview) {
        this.pageFiles = pageFiles;
        this.overview = overview;
        this.loop = loop;
        this.metrics = metrics;
        this.livenessProblem = livenessProblem;
        this.readinessProblem = readinessProblem;
    }

    /** At the limit the oldest connection is closed, so that idle ones cannot make a probe fail. */
    void acceptChannel(Channel channel) {
        if (channels.size() >= MAX_CONNECTION_COUNT) {
            var _ = channels.removeFirst().close();
        }
        channels.add(channel);
        ScheduledTask timeout = loop.scheduleMs(CONNECTION_TIMEOUT_MS, () -> {
            var _ = channel.close();
        });
        var _ = channel.closeFuture().addListener(_ -> {
            channels.remove(channel);
            timeout.cancel();
        });
        channel.pipeline().addLast(new HttpServerCodec(), new RequestHandler());
    }

    private void handleRequest(Channel channel, HttpRequest request) {
        if (request.decoderResult().isFailure()) {
            sendText(channel, HttpResponseStatus.BAD_REQUEST, "Expected an HTTP request without TLS");
        } else if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            sendText(channel, HttpResponseStatus.METHOD_NOT_ALLOWED, "Expected the method GET or HEAD");
        } else {
            String path = new QueryStringDecoder(request.uri()).rawPath();
            switch (path) {
                case "/metrics" -> sendCollection(channel, metrics.get(), PrometheusTextFormatWriter.CONTENT_TYPE);
                case "/live" -> sendProbeResult(channel, livenessProblem.get());
                case "/ready" -> sendProbeResult(channel, readinessProblem.get());
                default -> sendPage(channel, path);
            }
        }
    }

    private void sendPage(Channel channel, String path) {
        PageFile file = pageFiles.get(path);
        if (file != null) {
            sendResponse(
                    channel,
                    HttpResponseStatus.OK,
                    file.contentType(),
                    file.content().duplicate());
        } else if (path.equals("/overview.json") && !pageFiles.isEmpty()) {
            overview.get()
                    .ifPresentOrElse(
                            json -> sendCollection(channel, json, "application/json"),
                            () -> sendText(channel, HttpResponseStatus.SERVICE_UNAVAILABLE, "The broker is starting"));
        } else {
            sendText(
                    channel,
                    HttpResponseStatus.NOT_FOUND,
                    "Expected the path /metrics, /live or /ready, or on a broker / for the overview page");
        }
    }

    private static void sendCollection(Channel channel, CompletableFuture<byte[]> collection, String contentType) {
        var _ = collection.whenComplete((body, error) -> {
            if (error == null) {
                sendResponse(channel, HttpResponseStatus.OK, contentType, Unpooled.wrappedBuffer(body));
            } else {
                LOG.error("Cannot collect the metrics; report this as a bug", error);
                sendText(
                        channel,
                        HttpResponseStatus.INTERNAL_SERVER_ERROR,
                        "Cannot collect the metrics; see the node's log");
            }
        });
    }

    private static void sendProbeResult(Channel channel, Optional<String> problem) {
        sendText(
                channel,
                problem.isEmpty() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                problem.orElse("ok"));
    }

    private static void sendText(Channel channel, HttpResponseStatus status, String line) {
        sendResponse(
                channel,
                status,
                "text/plain; charset=utf-8",
                Unpooled.copiedBuffer(line + "\n", StandardCharsets.UTF_8));
    }

    private static void sendResponse(Channel channel, HttpResponseStatus status, String contentType, ByteBuf body) {
        FullHttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes())
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.ALLOW, "GET, HEAD")
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, PageFile.CONTENT_SECURITY_POLICY)
                .set("x-content-type-options", "nosniff");
        var _ = channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<HttpObject> {
        private boolean hasRequest;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (message instanceof HttpRequest request && !hasRequest) {
                hasRequest = true;
                handleRequest(context.channel(), request);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("HTTP connection from {} failed: {}", context.channel().remoteAddress(), cause.toString());
            var _ = context.close();
        }
    }
}
