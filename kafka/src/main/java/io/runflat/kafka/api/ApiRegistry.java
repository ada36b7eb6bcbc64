package io.runflat.kafka.api;

import static io.runflat.common.Checks.checkState;

import io.runflat.common.CodeProbes;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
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

    /**
     * A leader confirms its leadership for these itself, and rejects with an error that makes every client refresh its
     * metadata at once. After a closed connection, franz-go would only retry on the same broker.
     */
    private static final Set<ApiKeys> LEADER_APIS =
            EnumSet.of(ApiKeys.PRODUCE, ApiKeys.FETCH, ApiKeys.LIST_OFFSETS, ApiKeys.OFFSET_FOR_LEADER_EPOCH);

    private final Map<ApiKeys, Api> apis = new EnumMap<>(ApiKeys.class);
    private final BooleanSupplier isIsolated;

    /**
     * While {@code isIsolated} is true, a request that the broker would answer from its own metadata closes its
     * connection.
     */
    public ApiRegistry(BooleanSupplier isIsolated) {
        this.isIsolated = isIsolated;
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
        boolean needsCurrentMetadata = requiresAuthentication && !LEADER_APIS.contains(key);
        Api api = new Api(key, (short) minVersion, (short) maxVersion, requiresAuthentication, (request, context) -> {
            if (needsCurrentMetadata && isIsolated.getAsBoolean()) {
                CodeProbes.recordHit("kafka.request_refused_while_isolated");
                context.closeConnection(
                        "this broker is cut off from the controllers, so another one must answer " + key.name);
            } else {
                guardedHandler.handleRequest(requestType.cast(request), context);
            }
        });
        checkState(apis.putIfAbsent(key, api) == null, "API registered twice: key=%s", key);
    }

    /** See {@link io.runflat.replication.Shards#isIsolated}. */
    public boolean isBrokerIsolated() {
        return isIsolated.getAsBoolean();
    }

    public @Nullable Api findApi(short apiKey) {
        return ApiKeys.hasId(apiKey) ? apis.get(ApiKeys.forId(apiKey)) : null;
    }

    /** In API key order. */
    public Collection<Api> getApis() {
        return Collections.unmodifiableCollection(apis.values());
    }
}
