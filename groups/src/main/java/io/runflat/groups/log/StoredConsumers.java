package io.runflat.groups.log;

import io.runflat.groups.log.LogEntry.ConsumerUpdate;
import io.runflat.groups.log.LogEntry.Subscribers;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.Subscription;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The committed members of one group of the consumer group protocol. Only log replay changes them. */
public final class StoredConsumers {
    public record Entry(ConsumerMember member, Subscription subscription) {}

    private final SortedMap<String, Entry> entries = new TreeMap<>();
    private final Map<String, String> memberIdsByInstance = new HashMap<>();
    private final SubscriptionPool subscriptions = new SubscriptionPool();
    private long memberBytes;

    StoredConsumers() {}

    public Collection<Entry> getEntries() {
        return Collections.unmodifiableCollection(entries.values());
    }

    boolean hasMember(String memberId) {
        return entries.containsKey(memberId);
    }

    long getHeapBytes() {
        return memberBytes + subscriptions.getHeapBytes();
    }

    void applyUpdate(ConsumerUpdate update) {
        update.removedMemberIds().forEach(this::removeMember);
        for (Subscribers subscribers : update.subscribers()) {
            subscribers.members().forEach(member -> putMember(member, subscribers.subscription()));
        }
    }

    void bindStaticMember(MemberIdentity identity) {
        String previousId = memberIdsByInstance.get(identity.instanceId());
        if (previousId != null) {
            Entry previous = Objects.requireNonNull(entries.get(previousId));
            putMember(previous.member().withIdentity(identity), previous.subscription());
        }
    }

    /** Returns at least one update, because the first gives an empty group its type. */
    List<ConsumerUpdate> exportUpdates(LogEntry.Membership membership) {
        List<ConsumerUpdate> updates = new ArrayList<>();
        Iterator<Entry> remaining = entries.values().iterator();
        do {
            ConsumerUpdateBuilder builder = new ConsumerUpdateBuilder();
            while (remaining.hasNext() && !builder.isFull()) {
                builder.addMember(remaining.next());
            }
            updates.add(builder.buildUpdate(membership.groupId(), membership.generation(), membership.timestampMs()));
        } while (remaining.hasNext());
        return updates;
    }

    private void putMember(ConsumerMember member, Subscription subscription) {
        MemberIdentity identity = member.identity();
        removeMember(identity.memberId());
        if (identity.instanceId() != null) {
            removeMember(memberIdsByInstance.getOrDefault(identity.instanceId(), identity.memberId()));
            memberIdsByInstance.put(identity.instanceId(), identity.memberId());
        }
        entries.put(identity.memberId(), new Entry(member, subscriptions.addReference(subscription)));
        memberBytes += HeapEstimates.estimateConsumer(member);
    }

    private void removeMember(String memberId) {
        Entry entry = entries.remove(memberId);
        if (entry != null) {
            memberIdsByInstance.remove(entry.member().identity().instanceId());
            subscriptions.removeReference(entry.subscription());
            memberBytes -= HeapEstimates.estimateConsumer(entry.member());
        }
    }
}
