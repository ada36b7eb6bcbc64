package io.runflat.kafka.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.JSONObjectUtils;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The public keys of a token issuer. They are loaded on a loop of their own, periodically and when a token has an
 * unknown signature. A failed load keeps the previous keys. Thread-safe.
 */
public final class SigningKeys {
    private static final Logger LOG = LoggerFactory.getLogger(SigningKeys.class);

    /** Unauthenticated clients can request a load, so this bounds the requests to the issuer. */
    private static final long MIN_LOAD_INTERVAL_MS = 1_000;

    private static final long RETRY_INTERVAL_MS = 10_000;
    private static final int LOAD_TIMEOUT_MS = 6_000;
    private static final long WAIT_TIMEOUT_MS = 5_000;
    private static final int MAX_KEY_SET_BYTES = 1 << 20;

    /** Each waiting login holds its request. */
    private static final int MAX_WAITING_COUNT = 1_000;

    private final OAuthConfig config;
    private final EventLoop loop;
    private volatile JWKSet keys = new JWKSet();

    private @Nullable CompletableFuture<Boolean> requestedLoad;
    private int waitingCount;

    /** These two are owned by the loop. */
    private long earliestLoadMs = Long.MIN_VALUE;

    private @Nullable ScheduledTask nextLoad;

    /** {@code loop} must allow blocking. */
    SigningKeys(OAuthConfig config, EventLoop loop) {
        this.config = config;
        this.loop = loop;
        loop.execute(this::reloadKeys);
    }

    /** Blocks. The message of the exception quotes neither {@code url} nor its content, which may have secrets. */
    public static JWKSet loadKeys(URI url) throws IOException {
        String content;
        try {
            content = url.getScheme().equals("file") ? readFile(Path.of(url)) : downloadContent(url);
        } catch (IOException | RuntimeException e) {
            throw new IOException(e.toString().replace(url.toString(), "the URL"), e);
        }
        try {
            return parseKeys(content);
        } catch (ParseException | RuntimeException e) {
            throw new IOException("the content is not a JWK set", e);
        }
    }

    private static String readFile(Path path) throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            return new String(input.readNBytes(MAX_KEY_SET_BYTES), UTF_8);
        }
    }

    /** The timeout covers the whole response, because a slow one would block all later loads. */
    private static String downloadContent(URI url) throws IOException {
        HttpClient client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NORMAL)
                .build();
        try {
            HttpResponse<String> response = client.sendAsync(
                            HttpRequest.newBuilder(url).build(),
                            BodyHandlers.limiting(BodyHandlers.ofString(UTF_8), MAX_KEY_SET_BYTES))
                    .orTimeout(LOAD_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .join();
            if (response.statusCode() / 100 != 2) {
                throw new IOException("HTTP " + response.statusCode());
            }
            return response.body();
        } finally {
            client.shutdownNow();
        }
    }

    /** Ignores each key that it cannot use, as RFC 7517 requires in section 5. */
    private static JWKSet parseKeys(String content) throws ParseException {
        List<JWK> keys = new ArrayList<>();
        for (Object member :
                Objects.requireNonNull(JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(content), "keys"))) {
            try {
                keys.addAll(JWKSet.parse(Map.of("keys", List.of(member))).getKeys());
            } catch (ParseException | RuntimeException _) {
                LOG.debug("Ignoring an unsupported key of sasl.oauthbearer.jwks.endpoint.url");
            }
        }
        return new JWKSet(keys).toPublicJWKSet();
    }

    JWKSet getKeys() {
        return keys;
    }

    /** Completes with whether a load that starts after this call has succeeded, within {@link #WAIT_TIMEOUT_MS}. */
    synchronized CompletableFuture<Boolean> requestLoad() {
        if (requestedLoad == null) {
            requestedLoad = new CompletableFuture<>();
            waitingCount = 0;
            loop.execute(() -> {
                long nowMs = loop.getClock().getMonotonicMs();
                scheduleLoad(Math.max(earliestLoadMs, nowMs) - nowMs);
            });
        }
        if (waitingCount == MAX_WAITING_COUNT) {
            return CompletableFuture.completedFuture(false);
        }
        waitingCount++;
        return requestedLoad.copy().completeOnTimeout(false, WAIT_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }

    private synchronized @Nullable CompletableFuture<Boolean> takeRequestedLoad() {
        CompletableFuture<Boolean> load = requestedLoad;
        requestedLoad = null;
        return load;
    }

    private void reloadKeys() {
        CompletableFuture<Boolean> load = takeRequestedLoad();
        earliestLoadMs = loop.getClock().getMonotonicMs() + MIN_LOAD_INTERVAL_MS;
        boolean isLoaded = tryReplaceKeys();
        scheduleLoad(isLoaded ? config.refreshIntervalMs() : Math.min(config.refreshIntervalMs(), RETRY_INTERVAL_MS));
        if (load != null) {
            load.complete(isLoaded);
        }
    }

    private boolean tryReplaceKeys() {
        try {
            JWKSet loaded = loadKeys(config.keysUrl());
            if (!loaded.equals(keys)) {
                LOG.info("The signing keys of {} are now {}", config.issuer(), listKeyIds(loaded));
            }
            keys = loaded;
            // An empty set revokes all keys, but is more likely the issuer's mistake, so logins may be retried.
            return !loaded.isEmpty();
        } catch (IOException e) {
            LOG.warn(
                    "Cannot load sasl.oauthbearer.jwks.endpoint.url; keeping the keys {} of {}: {}",
                    listKeyIds(keys),
                    config.issuer(),
                    e.getMessage());
            return false;
        }
    }

    private void scheduleLoad(long delayMs) {
        if (nextLoad != null) {
            nextLoad.cancel();
        }
        nextLoad = loop.scheduleMs(delayMs, this::reloadKeys);
    }

    private static List<String> listKeyIds(JWKSet keySet) {
        return keySet.getKeys().stream()
                .map(key -> String.valueOf(key.getKeyID()))
                .toList();
    }
}
