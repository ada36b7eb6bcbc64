package io.runflat.groups.membership;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.GroupState;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.JoinRequest;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.SyncRequest;
import io.runflat.groups.model.SyncResult;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** A group on its coordinator, in either protocol. Owned by the shard's event loop. */
public interface LiveGroup {
    String getId();

    GroupState getState();

    GroupListing.Entry createListingEntry();

    void processJoin(JoinRequest request, Consumer<JoinResult> callback);

    void processSync(SyncRequest request, Consumer<SyncResult> callback);

    CoordinatorError processHeartbeat(MemberIdentity identity, int generation);

    /** An identity without a member ID names a static member by its instance ID. */
    ItemErrors<MemberIdentity> processLeave(List<MemberIdentity> identities);

    /**
     * Shortens the first session of each restored member by {@code getSilenceMs} of its ID. Returns their session
     * timeouts in ms.
     */
    Map<String, Integer> resumeSessions(ToIntFunction<String> getSilenceMs);

    /** Checks the sender of an offset commit. */
    CoordinatorError admitCommit(CommitRequest request);

    /** Returns whether the group has no members or only consumers, whose subscriptions the coordinator can read. */
    boolean hasKnownSubscriptions();

    /** Returns whether {@link #getSubscriptionFilter} matches too much until a computation has ended. */
    boolean isResolvingSubscriptions();

    /** Matches the name of each topic that a member may be reading. */
    Predicate<String> getSubscriptionFilter();

    /**
     * No offset's retention starts before this time. See {@link io.runflat.groups.log.LogEntry.Membership#timestampMs}.
     */
    long getRetentionStartMs();

    /** See {@link io.runflat.groups.log.LogEntry.Membership#restartRetention}. */
    void restartRetention(long timeMs);

    /** Cancels all timeouts and fails the pending requests with {@link CoordinatorError#NOT_COORDINATOR}. */
    void close();
}
