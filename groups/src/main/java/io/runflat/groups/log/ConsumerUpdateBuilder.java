package io.runflat.groups.log;

import io.runflat.groups.log.LogEntry.ConsumerUpdate;
import io.runflat.groups.log.LogEntry.Subscribers;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.Subscription;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects members for one entry of bounded size, in which each distinct subscription appears once. */
public final class ConsumerUpdateBuilder {
    /** Of estimated heap, which exceeds the encoded size. The last member may pass it. */
    private static final long MAX_HEAP_BYTES = 1 << 20;

    private final Map<Subscription, List<ConsumerMember>> membersBySubscription = new LinkedHashMap<>();
    private final List<String> removedMemberIds = new ArrayList<>();
    private long heapBytes;

    public boolean isFull() {
        return heapBytes >= MAX_HEAP_BYTES;
    }

    public void addMember(StoredConsumers.Entry entry) {
        List<ConsumerMember> members =
                membersBySubscription.computeIfAbsent(entry.subscription(), _ -> new ArrayList<>());
        heapBytes += HeapEstimates.estimateConsumer(entry.member())
                + (members.isEmpty() ? HeapEstimates.estimateSubscription(entry.subscription()) : 0);
        members.add(entry.member());
    }

    public void addRemoval(String memberId) {
        heapBytes += HeapEstimates.estimateText(memberId);
        removedMemberIds.add(memberId);
    }

    public ConsumerUpdate buildUpdate(String groupId, int epoch, long timestampMs) {
        List<Subscribers> subscribers = membersBySubscription.entrySet().stream()
                .map(entry -> new Subscribers(entry.getKey(), entry.getValue()))
                .toList();
        return new ConsumerUpdate(groupId, epoch, timestampMs, removedMemberIds, subscribers);
    }
}
