package io.runflat.groups;

import io.runflat.common.CodeProbes;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.LogEntry.MemberSilence;
import io.runflat.groups.log.LogEntry.SilentMember;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.membership.GroupContext;
import io.runflat.groups.membership.Timeout;
import io.runflat.metadata.ClusterVersion;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stores for how long the restored members have sent no request, so that the next coordinator continues their session
 * timeouts. Only time in which a coordinator serves counts. Owned by the shard's event loop, for one leader epoch.
 *
 * <p>A member keeps its partitions for a session timeout after each response. So it gets none while the log may have
 * its silence, which would let the next coordinator reassign them earlier.
 */
final class SilenceTracker {
    private static final int TICK_MS = 1_000;

    /**
     * A healthy member sends a request within this part of its session timeout, so it causes no write. After a
     * leadership that was shorter than that, this one may be too, so any silence is stored.
     */
    private static final int UNSTORED_TIMEOUT_DIVISOR = 5;

    private static final class RestoredMember {
        final int sessionTimeoutMs;
        int silenceMs;
        boolean mayBeStored;
        boolean hasSentRequest;

        RestoredMember(int sessionTimeoutMs, int silenceMs) {
            this.sessionTimeoutMs = sessionTimeoutMs;
            this.silenceMs = silenceMs;
            this.mayBeStored = silenceMs > 0;
        }

        boolean isSessionRunning() {
            return !hasSentRequest && silenceMs < sessionTimeoutMs;
        }
    }

    /** Replies once both the response and the result of a write are known. */
    private static final class HeldResponse<T> {
        private final Function<CoordinatorError, T> createFailure;
        private final Consumer<T> reply;
        private @Nullable T response;
        private @Nullable CoordinatorError writeError;

        HeldResponse(Function<CoordinatorError, T> createFailure, Consumer<T> reply) {
            this.createFailure = createFailure;
            this.reply = reply;
        }

        void setResponse(T result) {
            response = result;
            replyIfComplete();
        }

        void completeWrite(CoordinatorError error) {
            writeError = error;
            replyIfComplete();
        }

        private void replyIfComplete() {
            if (response != null && writeError != null) {
                reply.accept(writeError == CoordinatorError.NONE ? response : createFailure.apply(writeError));
            }
        }
    }

    private final GroupContext context;
    private final long previousLeadershipMs;
    private final Timeout tick;
    private final Map<String, Map<String, RestoredMember>> membersByGroup = new LinkedHashMap<>();

    SilenceTracker(GroupContext context, long previousLeadershipMs) {
        this.previousLeadershipMs = previousLeadershipMs;
        this.context = context;
        this.tick = new Timeout(context.loop());
        tick.scheduleTask(TICK_MS, this::onTick);
    }

    /** Called at the start of the leader epoch. */
    void addGroup(StoredGroup stored, Map<String, Integer> sessionTimeoutsMs) {
        Map<String, RestoredMember> members = new LinkedHashMap<>();
        sessionTimeoutsMs.forEach((memberId, timeoutMs) ->
                members.put(memberId, new RestoredMember(timeoutMs, stored.getSilenceMs(memberId))));
        membersByGroup.put(stored.getId(), members);
    }

    /** Ends the silence of {@code memberId}. The result passes a response to {@code reply} once that is committed. */
    <T> Consumer<T> recordRequest(
            String groupId, String memberId, Function<CoordinatorError, T> createFailure, Consumer<T> reply) {
        RestoredMember member = membersByGroup.getOrDefault(groupId, Map.of()).get(memberId);
        if (member == null) {
            return reply;
        }
        if (!member.mayBeStored) {
            removeMember(groupId, memberId);
            return reply;
        }
        CodeProbes.recordHit("groups.silence_cleared");
        member.hasSentRequest = true;
        HeldResponse<T> held = new HeldResponse<>(createFailure, reply);
        context.writer().writeChange(new MemberSilence(groupId, List.of(new SilentMember(memberId, 0))), error -> {
            if (error == CoordinatorError.NONE) {
                removeMember(groupId, memberId);
            }
            held.completeWrite(error);
        });
        return held::setResponse;
    }

    void close() {
        tick.cancelTask();
    }

    private void removeMember(String groupId, String memberId) {
        membersByGroup.computeIfPresent(groupId, (_, members) -> {
            members.remove(memberId);
            return members.isEmpty() ? null : members;
        });
    }

    private void onTick() {
        boolean hasRunningSession = false;
        for (Map.Entry<String, Map<String, RestoredMember>> group : membersByGroup.entrySet()) {
            advanceSilence(group.getKey(), group.getValue());
            hasRunningSession |= group.getValue().values().stream().anyMatch(RestoredMember::isSessionRunning);
        }
        if (hasRunningSession) {
            tick.scheduleTask(TICK_MS, this::onTick);
        }
    }

    /** The next tick replaces a write that has failed. */
    private void advanceSilence(String groupId, Map<String, RestoredMember> members) {
        boolean isSupported = context.shard().getImage().clusterVersion() >= ClusterVersion.MEMBER_SILENCE;
        List<SilentMember> silentMembers = new ArrayList<>();
        members.forEach((memberId, member) -> {
            if (member.isSessionRunning()) {
                member.silenceMs += TICK_MS;
                int unstoredMs = member.sessionTimeoutMs / UNSTORED_TIMEOUT_DIVISOR;
                if (isSupported && (member.silenceMs > unstoredMs || previousLeadershipMs < unstoredMs + 2 * TICK_MS)) {
                    member.mayBeStored = true;
                    silentMembers.add(new SilentMember(memberId, member.silenceMs));
                }
            }
        });
        if (!silentMembers.isEmpty()) {
            CodeProbes.recordHit("groups.silence_stored");
            context.writer().writeChange(new MemberSilence(groupId, silentMembers), _ -> {});
        }
    }
}
