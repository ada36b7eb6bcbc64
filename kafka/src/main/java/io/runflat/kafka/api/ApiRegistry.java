package io.runflat.kafka.api;

import static io.runflat.common.Checks.checkState;

import java.util.Collection;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** The APIs that the broker serves and advertises. Filled before the first connection and read-only afterwards. */
public final class ApiRegistry {
    public record Api(
            ApiKeys key,
            short minVersion,
            short maxVersion,
            boolean requiresAuthentication,
            BiConsumer<ApiMessage, RequestContext> handler) {
        public boolean supportsVersion(short version) {
            return version >= minVersion && version <= maxVersion;
        }
    }

    /** By API key. */
    private final @Nullable Api[] apis =
            new Api[Stream.of(ApiKeys.values()).mapToInt(key -> key.id).max().orElseThrow() + 1];

    private final MetadataBarrier metadataBarrier;

    public ApiRegistry(MetadataBarrier metadataBarrier) {
        this.metadataBarrier = metadataBarrier;
    }

    /** {@code requestType} is the generated class of {@code key}, such as {@code JoinGroupRequestData}. */
    public <Q extends ApiMessage> void registerApi(
            ApiKeys key,
            int minVersion,
            int maxVersion,
            Class<Q> requestType,
            AccessRule<Q> rule,
            ApiHandler<Q> handler) {
        checkState(
                requestType.isInstance(key.messageType.newRequest()),
                "wrong requestType: key=%s, requestType=%s",
                key,
                requestType);
        checkState(
                minVersion >= key.oldestVersion() && maxVersion <= key.latestVersion(),
                "the codec does not cover minVersion to maxVersion: key=%s, minVersion=%s, maxVersion=%s",
                key,
                minVersion,
                maxVersion);
        Api api = new Api(
                key,
                (short) minVersion,
                (short) maxVersion,
                requiresAuthentication(rule),
                guardHandler(key, requestType, rule, handler));
        checkState(apis[key.id] == null, "API registered twice: key=%s", key);
        apis[key.id] = api;
    }

    /** Passes the requests of a registered API that match {@code isVariant} to another handler, under another rule. */
    public <Q extends ApiMessage> void registerVariant(
            ApiKeys key, Class<Q> requestType, Predicate<Q> isVariant, AccessRule<Q> rule, ApiHandler<Q> handler) {
        Api api = Objects.requireNonNull(apis[key.id], key.name);
        BiConsumer<ApiMessage, RequestContext> variantHandler = guardHandler(key, requestType, rule, handler);
        apis[key.id] = new Api(
                key,
                api.minVersion(),
                api.maxVersion(),
                api.requiresAuthentication(),
                (request, context) -> (isVariant.test(requestType.cast(request)) ? variantHandler : api.handler())
                        .accept(request, context));
    }

    private static boolean requiresAuthentication(AccessRule<?> rule) {
        return !(rule instanceof AccessRule.BeforeAuthentication);
    }

    private <Q extends ApiMessage> BiConsumer<ApiMessage, RequestContext> guardHandler(
            ApiKeys key, Class<Q> requestType, AccessRule<Q> rule, ApiHandler<Q> handler) {
        ApiHandler<Q> guardedHandler = rule.guardHandler(handler);
        return (request, context) -> {
            Runnable step = new HandlerCall<>(guardedHandler, requestType.cast(request), context);
            if (requiresAuthentication(rule)) {
                metadataBarrier.admitRequest(key, request, context, step);
            } else {
                step.run();
            }
        };
    }

    /** See {@link io.runflat.replication.Shards#isIsolated}. */
    public boolean isBrokerIsolated() {
        return metadataBarrier.isBrokerIsolated();
    }

    public @Nullable Api findApi(short apiKey) {
        return apiKey >= 0 && apiKey < apis.length ? apis[apiKey] : null;
    }

    /** In API key order. */
    public Collection<Api> getApis() {
        return Stream.of(apis).filter(Objects::nonNull).toList();
    }

    private record HandlerCall<Q extends ApiMessage>(ApiHandler<Q> handler, Q request, RequestContext context)
            implements Runnable {
        @Override
        public void run() {
            handler.handleRequest(request, context);
        }
    }
}
