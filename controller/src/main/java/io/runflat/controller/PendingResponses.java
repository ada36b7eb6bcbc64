package io.runflat.controller;

import io.runflat.controller.log.MetadataWriter;
import io.runflat.controller.protocol.ControllerError;
import io.runflat.controller.service.Responder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Holds each response, a refusal included, until the state that it was computed from has committed. */
final class PendingResponses {
    private static final int MAX_PENDING_COUNT = 10_000;
    private static final long TIMEOUT_MS = 60_000;

    private enum Stage {
        AWAIT_CONDITION,
        AWAIT_DECISION_COMMIT,
        AWAIT_BROKERS,
        AWAIT_COMMIT
    }

    private static final class Pending {
        private final Responder responder;
        private final byte[] body;
        private final boolean wroteRecords;
        private final BooleanSupplier condition;
        private Stage stage;
        private long version;
        private long ageMs;

        Pending(Responder responder, byte[] body, boolean wroteRecords, BooleanSupplier condition, Stage stage) {
            this.responder = responder;
            this.body = body;
            this.wroteRecords = wroteRecords;
            this.condition = condition;
            this.stage = stage;
        }
    }

    private final MetadataWriter writer;
    private final LongSupplier lowestAppliedVersion;
    private final List<Pending> responses = new ArrayList<>();

    /** {@code lowestAppliedVersion} is the minimum over the unfenced brokers. */
    PendingResponses(MetadataWriter writer, LongSupplier lowestAppliedVersion) {
        this.writer = writer;
        this.lowestAppliedVersion = lowestAppliedVersion;
    }

    boolean isFull() {
        return responses.size() >= MAX_PENDING_COUNT;
    }

    /** Leaves half of the capacity to the brokers' own requests. */
    boolean isFullForAdminRequests() {
        return responses.size() >= MAX_PENDING_COUNT / 2;
    }

    void sendAfterCommit(Responder responder, byte[] body, boolean wroteRecords) {
        addResponse(new Pending(responder, body, wroteRecords, () -> true, Stage.AWAIT_COMMIT));
    }

    /** Waits for {@code condition}, and then until every unfenced broker has applied the metadata of that moment. */
    void sendAfterBrokersApply(Responder responder, byte[] body, boolean wroteRecords, BooleanSupplier condition) {
        addResponse(new Pending(responder, body, wroteRecords, condition, Stage.AWAIT_CONDITION));
    }

    private void addResponse(Pending pending) {
        pending.version = writer.getWrittenVersion();
        if (!advanceResponse(pending, lowestAppliedVersion)) {
            responses.add(pending);
        }
    }

    void sendReadyResponses() {
        if (!responses.isEmpty()) {
            long appliedVersion = lowestAppliedVersion.getAsLong();
            responses.removeIf(pending -> advanceResponse(pending, () -> appliedVersion));
        }
    }

    void advanceTime(long elapsedMs) {
        responses.removeIf(pending -> {
            pending.ageMs += elapsedMs;
            boolean expired = pending.ageMs >= TIMEOUT_MS;
            if (expired) {
                pending.responder.sendFailure(ControllerError.TIMED_OUT);
            }
            return expired;
        });
        sendReadyResponses();
    }

    /** Called when the term ends. Written records may still commit, so only the other requests are safe to resend. */
    void failAll() {
        for (Pending pending : responses) {
            pending.responder.sendFailure(
                    pending.wroteRecords ? ControllerError.TIMED_OUT : ControllerError.NOT_CONTROLLER);
        }
        responses.clear();
    }

    /** Returns whether the response was sent. */
    private boolean advanceResponse(Pending pending, LongSupplier appliedVersion) {
        if (pending.stage == Stage.AWAIT_CONDITION && pending.condition.getAsBoolean()) {
            pending.stage = Stage.AWAIT_DECISION_COMMIT;
            pending.version = writer.getWrittenVersion();
        }
        if (pending.stage == Stage.AWAIT_DECISION_COMMIT && writer.getCommittedVersion() >= pending.version) {
            if (pending.wroteRecords) {
                writer.recordCommittedVersion();
            }
            pending.stage = Stage.AWAIT_BROKERS;
            pending.version = writer.getWrittenVersion();
        }
        if (pending.stage == Stage.AWAIT_BROKERS && appliedVersion.getAsLong() >= pending.version) {
            // A broker may have been left out because of a fencing record that has not committed yet.
            pending.stage = Stage.AWAIT_COMMIT;
            pending.version = writer.getWrittenVersion();
        }
        boolean ready = pending.stage == Stage.AWAIT_COMMIT && writer.getCommittedVersion() >= pending.version;
        if (ready) {
            pending.responder.sendResponse(pending.body);
        }
        return ready;
    }
}
