package io.runflat.workload.history;

/** One of the producers that use a transactional ID in turn. Guarded by its {@link TransactionChecker}. */
public final class ProducerInstance {
    /** What the instances of a transactional ID share. */
    static final class Lineage {
        final String transactionalId;
        int instanceCount;

        /** The first this many instances to finish their initialization are fenced. */
        int fencedCount;

        int initializedCount;

        /** The highest ID of a committed transaction with a group offset. */
        long committedGroupOffset = TransactionChecker.NO_GROUP_OFFSET;

        Lineage(String transactionalId) {
            this.transactionalId = transactionalId;
        }
    }

    final Lineage lineage;
    private final int number;

    /** The instances that had finished their initialization when this one started. */
    private final int predecessorCount;

    /** How many instances finished their initialization before this one. */
    private int rank = Integer.MAX_VALUE;

    ProducerInstance(Lineage lineage) {
        this.lineage = lineage;
        this.number = lineage.instanceCount++;
        this.predecessorCount = lineage.initializedCount;
    }

    void finishInitialization() {
        rank = lineage.initializedCount++;
        lineage.fencedCount = Math.max(lineage.fencedCount, predecessorCount);
    }

    /** Of two instances whose initializations overlap, either may fence the other. */
    boolean isFenced() {
        return rank < lineage.fencedCount;
    }

    @Override
    public String toString() {
        return lineage.transactionalId + "#" + number;
    }
}
