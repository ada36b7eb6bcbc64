package io.runflat.controller;

import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.ControllerError;
import io.runflat.controller.service.ControllerResponder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds each response, a rejection included, until the state that it was computed from has committed. */
final class PendingResponses {
    private static final int MAX_PENDING_COUNT = 10_000;
    private static final long MAX_PENDING_BYTES = 16 << 20;
    private static final long TIMEOUT_MS = 60_000;

    private enum Stage {
        AWAIT_CONDITION,
        AWAIT_DECISION_COMMIT,
        AWAIT_BROKERS,
        AWAIT_WITNESSES,
        AWAIT_COMMIT
    }

    private static final class Pending {
        private final ControllerResponder responder;
        /** Null once it has returned the body, because it refers to the whole request. */
        private @Nullable Supplier<byte @Nullable []> bodySupplier;

        private final boolean wroteRecords;
        private byte @Nullable [] body;
        private Stage stage;
        private long version;
        private long ageMs;

        Pending(
                ControllerResponder responder,
                Supplier<byte @Nullable []> bodySupplier,
                boolean wroteRecords,
                Stage stage) {
            this.responder = responder;
            this.bodySupplier = bodySupplier;
            this.wroteRecords = wroteRecords;
            this.stage = stage;
        }
    }

    private final MetadataWriter writer;
    private final LongSupplier lowestAppliedVersion;
    private final List<Pending> responses = new ArrayList<>();
    private long pendingBytes;

    /** {@code lowestAppliedVersion} is the minimum over the unfenced brokers. */
    PendingResponses(MetadataWriter writer, LongSupplier lowestAppliedVersion) {
        this.writer = writer;
        this.lowestAppliedVersion = lowestAppliedVersion;
    }

    boolean isFull() {
        return responses.size() >= MAX_PENDING_COUNT || pendingBytes >= MAX_PENDING_BYTES;
    }

    /** Leaves half of the capacity to the brokers' own requests. */
    boolean isFullForAdminRequests() {
        return responses.size() >= MAX_PENDING_COUNT / 2 || pendingBytes >= MAX_PENDING_BYTES / 2;
    }

    void sendAfterCommit(ControllerResponder responder, byte[] body, boolean wroteRecords) {
        addResponse(new Pending(responder, () -> body, wroteRecords, Stage.AWAIT_COMMIT));
    }

    /** For a response that its receiver uses without an image, which would wait for the witnesses itself. */
    void sendAfterWitnessing(ControllerResponder responder, byte[] body, boolean wroteRecords) {
        addResponse(new Pending(responder, () -> body, wroteRecords, Stage.AWAIT_WITNESSES));
    }

    /**
     * Polls {@code bodySupplier} until it returns a body, and then waits until every unfenced broker has applied the
     * metadata of that moment.
     */
    void sendAfterBrokersApply(
            ControllerResponder responder, Supplier<byte @Nullable []> bodySupplier, boolean wroteRecords) {
        addResponse(new Pending(responder, bodySupplier, wroteRecords, Stage.AWAIT_CONDITION));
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
                releaseBody(pending);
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
        pendingBytes = 0;
    }

    /** Returns whether the response was sent. */
    private boolean advanceResponse(Pending pending, LongSupplier appliedVersion) {
        if (pending.bodySupplier != null) {
            pending.body = pending.bodySupplier.get();
            if (pending.body != null) {
                pending.bodySupplier = null;
                pendingBytes += pending.body.length;
            }
        }
        if (pending.stage == Stage.AWAIT_CONDITION && pending.body != null) {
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
            // A broker may have been left out because of a fencing record that has not taken effect yet.
            pending.stage = Stage.AWAIT_WITNESSES;
            pending.version = writer.getWrittenVersion();
        }
        if (pending.stage == Stage.AWAIT_WITNESSES && writer.getWitnessedVersion() >= pending.version) {
            pending.stage = Stage.AWAIT_COMMIT;
        }
        boolean ready = pending.stage == Stage.AWAIT_COMMIT && writer.getCommittedVersion() >= pending.version;
        if (ready) {
            releaseBody(pending);
            pending.responder.sendResponse(Objects.requireNonNull(pending.body));
        }
        return ready;
    }

    private void releaseBody(Pending pending) {
        pendingBytes -= pending.body == null ? 0 : pending.body.length;
    }
}
