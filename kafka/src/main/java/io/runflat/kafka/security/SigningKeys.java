package io.runflat.kafka.security;

import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import java.io.IOException;
import java.net.URI;
import java.text.ParseException;
import java.util.List;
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
    private static final int SOCKET_TIMEOUT_MS = 3_000;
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
            content = new DefaultResourceRetriever(SOCKET_TIMEOUT_MS, SOCKET_TIMEOUT_MS, MAX_KEY_SET_BYTES)
                    .retrieveResource(url.toURL())
                    .getContent();
        } catch (IOException | RuntimeException e) {
            throw new IOException(e.toString().replace(url.toString(), "the URL"), e);
        }
        try {
            return JWKSet.parse(content).toPublicJWKSet();
        } catch (ParseException | RuntimeException e) {
            throw new IOException("the content is not a JWK set", e);
        }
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
            return true;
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
