package io.runflat.kafka.api;

import static io.runflat.common.Checks.checkState;

import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.BiConsumer;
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

    private final Map<ApiKeys, Api> apis = new EnumMap<>(ApiKeys.class);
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
        ApiHandler<Q> guardedHandler = rule.guardHandler(handler);
        boolean requiresAuthentication = !(rule instanceof AccessRule.BeforeAuthentication);
        Api api = new Api(key, (short) minVersion, (short) maxVersion, requiresAuthentication, (request, context) -> {
            Runnable step = () -> guardedHandler.handleRequest(requestType.cast(request), context);
            if (requiresAuthentication) {
                metadataBarrier.admitRequest(key, request, context, step);
            } else {
                step.run();
            }
        });
        checkState(apis.putIfAbsent(key, api) == null, "API registered twice: key=%s", key);
    }

    /** See {@link io.runflat.replication.Shards#isIsolated}. */
    public boolean isBrokerIsolated() {
        return metadataBarrier.isBrokerIsolated();
    }

    public @Nullable Api findApi(short apiKey) {
        return ApiKeys.hasId(apiKey) ? apis.get(ApiKeys.forId(apiKey)) : null;
    }

    /** In API key order. */
    public Collection<Api> getApis() {
        return Collections.unmodifiableCollection(apis.values());
    }
}
