package io.runflat.simulator.check;

/** What the guarantees permit for a retry of a forgotten producer after a deletion. */
final class ProducerExpiryLimits {
    private ProducerExpiryLimits() {}

    /** Returns whether the batch's last copy follows neither a retained original nor a retained later batch. */
    static boolean mayBeStoredAgain(ProducedBatch batch, CommittedLog log) {
        long lastOffset = batch.commits.stream()
                .filter(commit -> commit.partitionId().equals(log.getPartitionId()))
                .mapToLong(ProducedBatch.Commit::offset)
                .max()
                .orElseThrow();
        long startOffset = Math.min(log.getHighestStartOffset(), lastOffset);
        return batch.stream.producerMayExpire
                && batch.commits.stream().anyMatch(commit -> commit.offset() < startOffset)
                && log.getBatches(startOffset, lastOffset).stream()
                        .noneMatch(other -> other.stream.equals(batch.stream) && other.id >= batch.id);
    }

    /** Returns whether {@code batch} may be the second copy of one that was deleted unread, as was its successor. */
    static boolean mayFollowSuccessor(ProducedBatch batch, ProducedBatch.Commit successor) {
        return batch.stream.producerMayExpire
                && batch.stream.isIdempotent()
                && batch.attemptCount > 1
                && batch.stream.logs.stream()
                        .anyMatch(log -> log.getPartitionId().equals(successor.partitionId())
                                && successor.offset() < log.getHighestStartOffset());
    }

    /** Returns whether {@code batch} is a retry whose original may be deleted, so that no broker can compare them. */
    static boolean mayLackOriginal(ProducedBatch batch) {
        long startOffset = batch.stream.logs.getLast().getHighestStartOffset();
        return batch.stream.producerMayExpire
                && batch.attemptCount > 1
                && startOffset > 0
                && batch.commits.stream().allMatch(commit -> commit.offset() < startOffset);
    }
}
