package io.runflat.groups.log;

import io.runflat.groups.model.Subscription;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Keeps one instance of each distinct subscription of a group, while a member refers to it. */
public final class SubscriptionPool {
    private record Reference(Subscription subscription, int count) {}

    private final Map<Subscription, Reference> references = new HashMap<>();
    private long heapBytes;

    public Set<Subscription> getSubscriptions() {
        return Collections.unmodifiableSet(references.keySet());
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    /** Returns the shared instance. */
    public Subscription addReference(Subscription subscription) {
        Reference reference = references.merge(
                subscription,
                new Reference(subscription, 1),
                (existing, _) -> new Reference(existing.subscription(), existing.count() + 1));
        if (Objects.requireNonNull(reference).count() == 1) {
            heapBytes += HeapEstimates.estimateSubscription(subscription);
        }
        return reference.subscription();
    }

    /** Returns whether that was the last reference. */
    public boolean removeReference(Subscription subscription) {
        Reference remaining = references.computeIfPresent(
                subscription,
                (_, existing) ->
                        existing.count() == 1 ? null : new Reference(existing.subscription(), existing.count() - 1));
        if (remaining == null) {
            heapBytes -= HeapEstimates.estimateSubscription(subscription);
        }
        return remaining == null;
    }
}
