package io.runflat.kafka.connection;

import io.runflat.common.ScheduledTask;
import io.runflat.kafka.protocol.ClientSoftware;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * librdkafka's TxnOffsetCommit waits without a timeout for a cached group coordinator that has left the metadata. Only
 * a state change of one of its connections makes it look for the new one. So after a coordinator has moved, this closes
 * a connection that stays idle between AddOffsetsToTxn and EndTxn. The transaction stays open. Owned by the
 * connection's loop.
 *
 * <p>If the transaction's coordinator fails meanwhile, the connection to its successor carries no request. So this also
 * closes a connection that is opened just after a failover, and stays unused.
 */
final class CoordinatorLookupTrigger {
    /** librdkafka looks up a group's coordinator again only a second after its previous attempt. */
    private static final long IDLE_TIMEOUT_MS = 3_000;

    private final ClientConnection connection;
    private final ResponseQueue responses;
    private final CoordinatorEpochs epochs;
    private @Nullable ScheduledTask idleTask;

    /** The producer that has sent AddOffsetsToTxn since its last EndTxn. */
    private @Nullable UUID waitingProducerKey;

    /** Whether the connection has carried a request beyond its handshake. */
    private boolean isUsed;

    private boolean followsFailover;

    CoordinatorLookupTrigger(ClientConnection connection, ResponseQueue responses) {
        this.connection = connection;
        this.responses = responses;
        this.epochs = connection.getLimits().coordinatorEpochs();
    }

    void recordRequest(ApiMessage request) {
        cancelIdleTask();
        isUsed |= !(request instanceof ApiVersionsRequestData
                || request instanceof SaslHandshakeRequestData
                || request instanceof SaslAuthenticateRequestData);
        switch (request) {
            case InitProducerIdRequestData init
            when init.transactionalId() != null && init.producerId() < 0 && isLibrdkafka() ->
                epochs.recordNewProducer(
                        createKey(init.transactionalId()), connection.getShard().getImage());
            case AddOffsetsToTxnRequestData addition
            when isLibrdkafka() -> {
                waitingProducerKey = createKey(addition.transactionalId());
                epochs.recordAddedOffsets(
                        waitingProducerKey,
                        createKey(addition.transactionalId() + "\0" + addition.groupId()),
                        connection.getShard().getImage());
            }
            case EndTxnRequestData end
            when isLibrdkafka() -> {
                waitingProducerKey = null;
                epochs.confirmAddition(createKey(end.transactionalId()));
            }
            default -> {}
        }
    }

    void restartIdleTimeout() {
        followsFailover = !isUsed
                && isLibrdkafka()
                && (followsFailover
                        || epochs.recordHandshake(
                                connection.getShard().getImage(),
                                connection.getShard().getLoop().getClock().getMonotonicMs()));
        if ((waitingProducerKey != null || followsFailover)
                && connection.getChannel().isOpen()) {
            cancelIdleTask();
            idleTask = connection.getShard().getLoop().scheduleMs(IDLE_TIMEOUT_MS, this::closeIfMoved);
        }
    }

    private void closeIfMoved() {
        boolean mayWait = followsFailover
                || (waitingProducerKey != null
                        && epochs.hasCoordinatorMoved(
                                waitingProducerKey, connection.getShard().getImage()));
        if (mayWait && responses.isEmpty() && connection.getChannel().isOpen()) {
            connection.closeChannel("a coordinator has moved, and librdkafka may wait for the former one");
        } else {
            restartIdleTimeout();
        }
    }

    private void cancelIdleTask() {
        if (idleTask != null) {
            idleTask.cancel();
            idleTask = null;
        }
    }

    private boolean isLibrdkafka() {
        return ClientSoftware.getSoftware(connection.getChannel()) == ClientSoftware.LIBRDKAFKA;
    }

    /** Has a fixed size. The request is not authorized yet, so each principal has its own keys. */
    private UUID createKey(String name) {
        String principal = connection.getSession().getPermissions().getSubject().principal();
        return UUID.nameUUIDFromBytes((principal + "\0" + name).getBytes(StandardCharsets.UTF_8));
    }
}
