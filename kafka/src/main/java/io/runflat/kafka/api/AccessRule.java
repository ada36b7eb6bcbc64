package io.runflat.kafka.api;

import io.runflat.metadata.security.AclOperation;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/** Who may call an API. {@link ApiRegistry} accepts no handler without one. */
public sealed interface AccessRule<Q extends ApiMessage> {
    /** For what a client needs in order to authenticate. */
    record BeforeAuthentication<Q extends ApiMessage>() implements AccessRule<Q> {}

    /** The handler runs for every authenticated client. */
    record AfterAuthentication<Q extends ApiMessage>() implements AccessRule<Q> {}

    /** The handler runs only if {@code check} passes. Otherwise the whole request fails with {@code error}. */
    record Conditional<Q extends ApiMessage>(BiPredicate<Q, Permissions> check, Errors error)
            implements AccessRule<Q> {}

    static <Q extends ApiMessage> AccessRule<Q> allowBeforeAuthentication() {
        return new BeforeAuthentication<>();
    }

    /** For a request that names several resources: the handler asks {@link RequestContext#getPermissions} for each. */
    static <Q extends ApiMessage> AccessRule<Q> checkInHandler() {
        return new AfterAuthentication<>();
    }

    static <Q extends ApiMessage> AccessRule<Q> requireClusterOperation(AclOperation operation) {
        return new Conditional<>(
                (_, permissions) -> permissions.isAllowedOnCluster(operation), Errors.CLUSTER_AUTHORIZATION_FAILED);
    }

    static <Q extends ApiMessage> AccessRule<Q> requireGroupOperation(
            AclOperation operation, Function<Q, String> getGroupId) {
        return new Conditional<>(
                (request, permissions) -> permissions.isAllowedOnGroup(operation, getGroupId.apply(request)),
                Errors.GROUP_AUTHORIZATION_FAILED);
    }

    static <Q extends ApiMessage> AccessRule<Q> requireTransactionalIdWrite(Function<Q, String> getTransactionalId) {
        return new Conditional<>(
                (request, permissions) ->
                        permissions.isAllowedOnTransactionalId(AclOperation.WRITE, getTransactionalId.apply(request)),
                Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    }

    /** Returns a handler that enforces this rule, except for authentication, which the connection enforces. */
    default ApiHandler<Q> guardHandler(ApiHandler<Q> handler) {
        if (!(this instanceof Conditional<Q> rule)) {
            return handler;
        }
        return (request, context) -> {
            if (rule.check().test(request, context.getPermissions())) {
                handler.handleRequest(request, context);
                return;
            }
            sendRejection(request, rule.error(), context);
        };
    }

    /** The codec knows where each version of each response carries an error. */
    private static void sendRejection(ApiMessage request, Errors error, RequestContext context) {
        short version = context.getVersion();
        ApiKeys key = ApiKeys.forId(request.apiKey());
        AbstractResponse response;
        try {
            response = AbstractRequest.parseRequest(key, version, MessageUtil.toByteBufferAccessor(request, version))
                    .request
                    .getErrorResponse(error.exception());
        } catch (RuntimeException _) {
            context.closeConnection(key.name + " is invalid and failed with " + error);
            return;
        }
        context.sendResponse(response.data());
    }
}
