package io.runflat.kafka.connection;

import io.runflat.common.ScheduledTask;
import io.runflat.kafka.protocol.ClientSoftware;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * librdkafka's TxnOffsetCommit waits without a timeout for a cached group coordinator that has left the metadata. Only
 * a state change of one of its connections makes it look for the new one. So after a coordinator has moved, this closes
 * a connection that stays idle between AddOffsetsToTxn and EndTxn. The transaction stays open. Owned by the
 * connection's loop.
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

    CoordinatorLookupTrigger(ClientConnection connection, ResponseQueue responses) {
        this.connection = connection;
        this.responses = responses;
        this.epochs = connection.getLimits().coordinatorEpochs();
    }

    void recordRequest(ApiMessage request) {
        cancelIdleTask();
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
        UUID producerKey = waitingProducerKey;
        if (producerKey != null && connection.getChannel().isOpen()) {
            cancelIdleTask();
            idleTask = connection.getShard().getLoop().scheduleMs(IDLE_TIMEOUT_MS, () -> closeIfMoved(producerKey));
        }
    }

    private void closeIfMoved(UUID producerKey) {
        if (responses.isEmpty()
                && connection.getChannel().isOpen()
                && epochs.hasCoordinatorMoved(producerKey, connection.getShard().getImage())) {
            connection.closeChannel(
                    "no EndTxn has followed AddOffsetsToTxn, so librdkafka may wait for a former coordinator");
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
