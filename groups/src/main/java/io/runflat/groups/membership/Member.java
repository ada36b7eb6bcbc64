package io.runflat.groups.membership;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.HeapEstimates;
import io.runflat.groups.log.LogEntry.StoredMember;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.GroupProtocol;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberDescription;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.MemberProfile;
import io.runflat.groups.model.SyncResult;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One member of a group, with its session and its pending requests. Each callback runs exactly once. */
final class Member {
    static final byte[] NO_BYTES = new byte[0];

    /** Bounds the first join of a client that may have disconnected, since the rebalance timeout can be days. */
    private static final int FIRST_JOIN_TIMEOUT_MS = 300_000;

    private final MemberIdentity identity;
    private final Timeout sessionTimeout;
    private final Consumer<Member> onExpired;
    private final GroupMemory.Reservation memory;
    private MemberProfile profile;
    private byte[] assignment = NO_BYTES;
    private boolean inFirstJoin;
    private boolean syncExpected;
    private @Nullable Consumer<JoinResult> joinCallback;
    private @Nullable Consumer<SyncResult> syncCallback;

    Member(MemberIdentity identity, MemberProfile profile, GroupContext context, Consumer<Member> onExpired) {
        this.identity = identity;
        this.profile = profile;
        this.sessionTimeout = new Timeout(context.loop());
        this.onExpired = onExpired;
        this.memory = context.memory().reserveBytes(estimateHeapBytes());
        renewSession();
    }

    String getId() {
        return identity.memberId();
    }

    @Nullable
    String getInstanceId() {
        return identity.instanceId();
    }

    MemberProfile getProfile() {
        return profile;
    }

    byte[] getAssignment() {
        return assignment;
    }

    void setAssignment(byte[] assignment) {
        this.assignment = assignment;
        memory.setBytes(estimateHeapBytes());
    }

    /** Returns whether the member has not yet sent its sync request for the current generation. */
    boolean isSyncExpected() {
        return syncExpected;
    }

    void setSyncExpected(boolean syncExpected) {
        this.syncExpected = syncExpected;
    }

    List<String> getProtocolNames() {
        return profile.protocols().stream().map(GroupProtocol::name).distinct().toList();
    }

    byte[] getMetadata(String protocolName) {
        return profile.getMetadata(protocolName);
    }

    boolean hasSameProtocols(List<GroupProtocol> protocols) {
        if (protocols.size() != profile.protocols().size()) {
            return false;
        }
        for (int index = 0; index < protocols.size(); index++) {
            GroupProtocol current = profile.protocols().get(index);
            GroupProtocol other = protocols.get(index);
            if (!current.name().equals(other.name()) || !Arrays.equals(current.metadata(), other.metadata())) {
                return false;
            }
        }
        return true;
    }

    /** Only {@link Members} calls this, because it counts the supporters of each protocol. */
    void setProfile(MemberProfile profile) {
        this.profile = profile;
        memory.setBytes(estimateHeapBytes());
    }

    /** A member cannot send heartbeats while it waits for a response, so its session does not expire then. */
    void renewSession() {
        scheduleExpiry(inFirstJoin ? FIRST_JOIN_TIMEOUT_MS : profile.sessionTimeoutMs());
    }

    /** Continues a session of which {@code silenceMs} has passed on earlier coordinators. */
    void resumeSession(int silenceMs) {
        scheduleExpiry(Math.max(profile.sessionTimeoutMs() - silenceMs, 0));
    }

    private void scheduleExpiry(int delayMs) {
        sessionTimeout.scheduleTask(delayMs, () -> {
            if (inFirstJoin || (joinCallback == null && syncCallback == null)) {
                onExpired.accept(this);
            }
        });
    }

    void beginFirstJoin() {
        inFirstJoin = true;
        renewSession();
    }

    boolean isAwaitingJoin() {
        return joinCallback != null;
    }

    /** Fails an earlier join request, which this one retries. */
    void awaitJoin(Consumer<JoinResult> callback) {
        if (joinCallback != null) {
            joinCallback.accept(JoinResult.createFailure(CoordinatorError.REBALANCE_IN_PROGRESS, getId()));
        }
        joinCallback = callback;
    }

    void completeJoin(JoinResult result) {
        if (joinCallback != null) {
            joinCallback.accept(result);
            joinCallback = null;
            inFirstJoin = false;
            renewSession();
        }
    }

    /** Fails an earlier sync request, which this one retries. */
    void awaitSync(Consumer<SyncResult> callback) {
        completeSync(SyncResult.createFailure(CoordinatorError.REBALANCE_IN_PROGRESS));
        syncCallback = callback;
    }

    void completeSync(SyncResult result) {
        if (syncCallback != null) {
            syncCallback.accept(result);
            syncCallback = null;
            renewSession();
        }
    }

    /** Ends the session and fails the pending requests with {@code error}. */
    void close(CoordinatorError error) {
        completeJoin(JoinResult.createFailure(error, error == CoordinatorError.UNKNOWN_MEMBER_ID ? "" : getId()));
        completeSync(SyncResult.createFailure(error));
        sessionTimeout.cancelTask();
        memory.releaseBytes();
    }

    MemberDescription createDescription(byte[] metadata, byte[] describedAssignment) {
        return new MemberDescription(identity, profile.clientId(), profile.clientHost(), metadata, describedAssignment);
    }

    StoredMember toStoredMember() {
        return new StoredMember(identity, profile, assignment);
    }

    private long estimateHeapBytes() {
        return HeapEstimates.estimateMember(identity.instanceId(), profile) + assignment.length;
    }
}
