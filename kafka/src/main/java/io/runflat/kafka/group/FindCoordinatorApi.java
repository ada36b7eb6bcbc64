package io.runflat.kafka.group;

import io.runflat.common.Endpoint;
import io.runflat.groups.GroupCoordinators;
import io.runflat.groups.model.CoordinatorLookup;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.security.AclOperation;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

final class FindCoordinatorApi implements ApiFamily {
    private static final int FIRST_BATCHED_VERSION = 4;
    private static final byte GROUP_KEY_TYPE = 0;
    private static final byte TRANSACTION_KEY_TYPE = 1;
    private static final byte SHARE_KEY_TYPE = 2;

    private final GroupCoordinators coordinators;

    FindCoordinatorApi(GroupCoordinators coordinators) {
        this.coordinators = coordinators;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.FIND_COORDINATOR,
                0,
                6,
                FindCoordinatorRequestData.class,
                AccessRule.checkInHandler(),
                this::findCoordinators);
    }

    private void findCoordinators(FindCoordinatorRequestData request, RequestContext context) {
        List<String> keys =
                context.getVersion() < FIRST_BATCHED_VERSION ? List.of(request.key()) : request.coordinatorKeys();
        boolean isTransactional = request.keyType() == TRANSACTION_KEY_TYPE;
        if (request.keyType() != GROUP_KEY_TYPE && !isTransactional) {
            context.sendResponse(createResponse(
                    keys.stream()
                            .map(key -> rejectKeyType(request.keyType()).setKey(key))
                            .toList(),
                    context));
            return;
        }
        Permissions permissions = context.getPermissions();
        Errors denial =
                isTransactional ? Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED : Errors.GROUP_AUTHORIZATION_FAILED;
        List<Boolean> isAllowed = keys.stream()
                .map(key -> isTransactional
                        ? permissions.isAllowedOnTransactionalId(AclOperation.DESCRIBE, key)
                        : permissions.isAllowedOnGroup(AclOperation.DESCRIBE, key))
                .toList();
        List<String> allowedKeys = IntStream.range(0, keys.size())
                .filter(isAllowed::get)
                .mapToObj(keys::get)
                .toList();
        Consumer<List<CoordinatorLookup>> sendLookups = lookups -> context.buildResponse(keys.size(), () -> {
            Iterator<CoordinatorLookup> remainingLookups = lookups.iterator();
            List<Coordinator> results = new ArrayList<>();
            for (String key : keys) {
                Coordinator result = isAllowed.get(results.size())
                        ? convertLookup(remainingLookups.next(), context.getListenerName())
                        : createFailure(denial, denial.message());
                results.add(result.setKey(key));
            }
            return createResponse(results, context);
        });
        Consumer<List<CoordinatorLookup>> respond = lookups -> {
            if (lookups.contains(new CoordinatorLookup.Unconfirmed())) {
                // After an error, the Java client would ask this broker again for as long as the connection is idle.
                context.closeConnection("this broker cannot confirm that it coordinates, so another one must answer");
            } else {
                sendLookups.accept(lookups);
            }
        };
        // A lookup can create the offsets topic, which an unauthorized client must not cause.
        if (allowedKeys.isEmpty()) {
            respond.accept(List.of());
        } else if (isTransactional) {
            coordinators.getTransactions().findCoordinators(allowedKeys, respond);
        } else {
            coordinators.findCoordinators(allowedKeys, respond);
        }
    }

    private static Coordinator rejectKeyType(byte keyType) {
        return switch (keyType) {
            case SHARE_KEY_TYPE -> createFailure(Errors.INVALID_REQUEST, "Runflat does not support share groups");
            default -> createFailure(Errors.INVALID_REQUEST, "Coordinator key type " + keyType + " is unknown");
        };
    }

    private static Coordinator convertLookup(CoordinatorLookup lookup, String listenerName) {
        return switch (lookup) {
            case CoordinatorLookup.Unavailable(String reason) ->
                createFailure(Errors.COORDINATOR_NOT_AVAILABLE, reason);
            case CoordinatorLookup.Unconfirmed _ ->
                throw new IllegalStateException("An unconfirmed lookup has no response");
            case CoordinatorLookup.Found(BrokerInfo broker) -> {
                Endpoint endpoint = broker.listeners().get(listenerName);
                yield endpoint == null
                        ? createFailure(
                                Errors.COORDINATOR_NOT_AVAILABLE,
                                "Broker " + broker.id() + " has no listener " + listenerName)
                        : new Coordinator()
                                .setNodeId(broker.id())
                                .setHost(endpoint.host())
                                .setPort(endpoint.port())
                                .setErrorMessage(null);
            }
        };
    }

    private static Coordinator createFailure(Errors error, String message) {
        return new Coordinator()
                .setErrorCode(error.code())
                .setErrorMessage(message)
                .setNodeId(-1)
                .setPort(-1);
    }

    private static FindCoordinatorResponseData createResponse(List<Coordinator> results, RequestContext context) {
        FindCoordinatorResponseData response = new FindCoordinatorResponseData();
        if (context.getVersion() < FIRST_BATCHED_VERSION) {
            Coordinator result = results.getFirst();
            response.setErrorCode(result.errorCode())
                    .setErrorMessage(result.errorMessage())
                    .setNodeId(result.nodeId())
                    .setHost(result.host())
                    .setPort(result.port());
        } else {
            response.setCoordinators(results);
        }
        return response;
    }
}
