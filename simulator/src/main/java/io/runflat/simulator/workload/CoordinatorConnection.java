package io.runflat.simulator.workload;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.simulator.client.KafkaClient;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the coordinator of a group or a transactional ID, and sends it one request at a time. */
final class CoordinatorConnection {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorConnection.class);
    private static final int FIRST_BATCHED_FIND_VERSION = 4;

    private final KafkaClient client;
    private final CoordinatorType type;
    private final String key;
    private final Object member;
    private int coordinatorId = KafkaClient.NO_BROKER;
    private boolean inFlight;

    /** {@code member} appears in messages. */
    CoordinatorConnection(KafkaClient client, String groupId, Object member) {
        this(client, CoordinatorType.GROUP, groupId, member);
    }

    CoordinatorConnection(KafkaClient client, CoordinatorType type, String key, Object member) {
        this.client = client;
        this.type = type;
        this.key = key;
        this.member = member;
    }

    /** Returns whether a request can be sent. Otherwise it may start to look for the coordinator. */
    boolean prepareRequest() {
        if (!inFlight && coordinatorId == KafkaClient.NO_BROKER) {
            findCoordinator();
        }
        return !inFlight && coordinatorId != KafkaClient.NO_BROKER;
    }

    /** {@code callback} does not run without a response. */
    <R extends ApiMessage> void sendRequest(
            ApiMessage request, int maxWaitMs, Class<R> responseType, Consumer<R> callback) {
        sendToBroker(coordinatorId, request, maxWaitMs, responseType, callback);
    }

    /** Returns whether {@code error} is a success. Any other must be retriable. */
    boolean handleError(Errors error) {
        switch (error) {
            case NONE -> {
                return true;
            }
            case NOT_COORDINATOR, COORDINATOR_NOT_AVAILABLE, REQUEST_TIMED_OUT -> coordinatorId = KafkaClient.NO_BROKER;
            default ->
                checkPromise(error.exception() instanceof RetriableException, "Groups: %s got %s", member, error);
        }
        recordError(error);
        return false;
    }

    static void recordError(Errors error) {
        CodeProbes.recordHit("client.group_" + error.name().toLowerCase(Locale.ROOT));
    }

    void closeConnections() {
        client.closeConnections();
        coordinatorId = KafkaClient.NO_BROKER;
    }

    private void findCoordinator() {
        boolean batched = client.getPolicy().getVersion(ApiKeys.FIND_COORDINATOR) >= FIRST_BATCHED_FIND_VERSION;
        FindCoordinatorRequestData request = batched
                ? new FindCoordinatorRequestData().setCoordinatorKeys(List.of(key))
                : new FindCoordinatorRequestData().setKey(key);
        request.setKeyType(type.id());
        sendToBroker(client.chooseBroker(), request, 0, FindCoordinatorResponseData.class, response -> {
            if (handleError(
                    Errors.forCode(batched ? response.coordinators().getFirst().errorCode() : response.errorCode()))) {
                coordinatorId = batched ? response.coordinators().getFirst().nodeId() : response.nodeId();
            }
        });
    }

    private <R extends ApiMessage> void sendToBroker(
            int brokerId, ApiMessage request, int maxWaitMs, Class<R> responseType, Consumer<R> callback) {
        inFlight = true;
        client.sendRequest(brokerId, request, maxWaitMs, responseType, response -> {
            LOG.trace(
                    "Broker {} responds to {} of {} with {}",
                    brokerId,
                    ApiKeys.forId(request.apiKey()),
                    member,
                    response);
            inFlight = false;
            if (response == null) {
                coordinatorId = KafkaClient.NO_BROKER;
            } else {
                callback.accept(response);
            }
        });
    }
}
