package io.runflat.kafka.fetch;

import io.runflat.common.Clock;
import io.runflat.kafka.connection.ClientConnection;
import io.runflat.kafka.memory.ClientMemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.FetchRequestData;
import org.jspecify.annotations.Nullable;

/**
 * One Fetch request. A round visits the shards that have work, and the shard that finishes last owns the operation
 * afterwards. It then starts another round, responds, or parks the operation in the session until an event takes it.
 *
 * <p>Shards read in parallel, with equal shares of the byte limit. Where that limit matters, they take turns instead,
 * so that it is exact and fair.
 *
 * <p>Every partition with data advances within a bounded number of requests: each shard serves its partitions in the
 * order in which they began to wait, the shards rotate, and a request waits for its cold reads as long as
 * {@link ReadWaitPolicy} says.
 */
final class FetchOperation {
    /** Limits how long one response occupies an event loop. */
    static final int MAX_RESPONSE_BYTES = 8 << 20;

    /** The limit while response memory is exhausted, which keeps tail consumers moving. */
    static final int LOW_MEMORY_RESPONSE_BYTES = 64 * 1024;

    /** A worker applies a request, and builds a response, with more partitions than this. */
    static final int MAX_INLINE_PARTITION_COUNT = 2048;

    /** With smaller shares of the byte limit, shards take turns. */
    private static final int MIN_SHARE_BYTES = 64 * 1024;

    /** Cold reads leave this fraction of the byte limit to records in memory. */
    private static final int LIVE_SHARE_DIVISOR = 16;

    /** A response of this size with deferred reads is part of a replay. */
    private static final int MIN_BACKLOG_BYTES = 256 * 1024;

    /** A larger response fills the kernel's largest packet, so pacing would save none. */
    private static final int MAX_PACED_RESPONSE_BYTES = 64 * 1024;

    /** After this long, a response goes out with an unknown high watermark for its unconfirmed partitions. */
    private static final long CONFIRMATION_TIMEOUT_MS = 1_000;

    /** Replaces that timeout while only idle partitions delay the records of others. It covers a round trip. */
    private static final long IDLE_CONFIRMATION_TIMEOUT_MS = 10;

    enum Timeout {
        NONE,
        /** Only a disk read can still delay the response. */
        MAX_WAIT,
        FINAL
    }

    private final FetchSession session;
    private final List<ShardReader> readers;
    private final FetchResponseBuilder response;
    private final ClientConnection connection;
    private final ClientMemoryBudget memory;
    private final ResultVerifier verifier;
    private final int minBytes;
    private final Clock clock;
    private final long arrivalMs;
    private final long readWaitMs;
    private final boolean isClientSlow;

    /** By shard index. Null for a shard that this request has not needed. */
    private final @Nullable ShardFetch[] shardFetches;

    /** The first {@link #targetCount} elements are the shards of the round that is being started. */
    private final int[] targetIndexes;

    private final AtomicInteger runningVisitCount = new AtomicInteger();

    /** Whether the response must have no records, because the client's quota has a deficit. */
    private final boolean isThrottled;

    private int targetCount;
    private int maxBytes;
    private int sizeBytes;
    private boolean failed;
    private boolean limited;
    private boolean diskReadPending;
    private boolean hasLiveRecords;
    private boolean hasUnverifiedResult;
    private boolean hasActiveUnconfirmedResult;

    // The sums of the shards' ColdReadAdmissions.
    private int reservedBytes;
    private long readDeadlineMs = ColdReadAdmission.NO_DEADLINE;
    private boolean hasWaitingRead;
    private boolean hasDeferredRead;

    private long timerDeadlineMs = ColdReadAdmission.NO_DEADLINE;
    private boolean takesTurns;

    /** Whether the last round divided the byte limit, so that a limited shard does not imply a full response. */
    private boolean sharesLimit;

    private int nextTurnIndex;
    private int remainingTurnCount;

    private boolean verifying;
    private long verificationStartNanos;
    private boolean idleTimerScheduled;
    private volatile Timeout timeout = Timeout.NONE;

    FetchOperation(
            FetchRequestData data,
            FetchSession session,
            FetchResponseBuilder response,
            ClientConnection connection,
            ClientMemoryBudget memory,
            boolean isThrottled) {
        this.isThrottled = isThrottled;
        this.session = session;
        this.readers = session.getReaders();
        this.response = response;
        this.connection = connection;
        this.memory = memory;
        this.clock = connection.getShard().getLoop().getClock();
        this.verifier = new ResultVerifier(session.getRackRouter().getClientRack(), clock.getMonotonicNanos());
        this.arrivalMs = clock.getMonotonicMs();
        this.readWaitMs = session.getWaitPolicy().selectWaitMs(arrivalMs);
        this.isClientSlow = session.getWaitPolicy().isClientSlow(arrivalMs);
        this.shardFetches = new ShardFetch[readers.size()];
        this.targetIndexes = new int[readers.size()];
        this.maxBytes = isThrottled ? 0 : Math.clamp(data.maxBytes(), 0, MAX_RESPONSE_BYTES);
        this.minBytes = Math.max(Math.min(data.minBytes(), maxBytes), 1);
        this.takesTurns = session.wasLimited() || maxBytes / readers.size() < MIN_SHARE_BYTES;
        // Before the first round, only unknown partitions have a result. An empty session has nothing to wait for.
        this.failed = !session.getVisitedPartitions().isEmpty()
                || session.getPartitions().isEmpty();
    }

    /** Called on the connection's loop. */
    void startReading() {
        connection.runOnShard(
                connection.getShard(), new FirstPass(this, connection.getShard().getIndex()));
    }

    /** Called on the loop of {@code shardIndex} by the thread that took this operation from the session. */
    void resumeOnShard(int shardIndex) {
        if (verifying) {
            startVerification(shardIndex);
        } else {
            startPass(shardIndex, shardIndex);
        }
    }

    /** Called on the connection's loop, at any time. */
    void advanceTimeout(Timeout reached) {
        if (reached.compareTo(timeout) <= 0) {
            return;
        }
        timeout = reached;
        int shardIndex = connection.getShard().getIndex();
        if (session.getParking().signalAndTake(this)) {
            resumeOnShard(shardIndex);
        }
    }

    /** A pass reads each shard that has work once, in one round or in turns from {@code firstIndex}. */
    private void startPass(int currentIndex, int firstIndex) {
        session.getParking().clearSignal();
        nextTurnIndex = firstIndex;
        remainingTurnCount = readers.size();
        continuePass(currentIndex);
    }

    private void continuePass(int currentIndex) {
        if (memory.isExhausted()) {
            maxBytes = Math.min(maxBytes, LOW_MEMORY_RESPONSE_BYTES);
            takesTurns = true;
        }
        targetCount = 0;
        while (remainingTurnCount > 0 && !(takesTurns && targetCount > 0)) {
            int shardIndex = nextTurnIndex++ % readers.size();
            remainingTurnCount--;
            if (readers.get(shardIndex).hasWork() || lacksIdleResults(shardIndex)) {
                targetIndexes[targetCount++] = shardIndex;
            }
        }
        if (targetCount == 0) {
            finishPass(currentIndex);
            return;
        }
        int shareBytes = Math.max(maxBytes - sizeBytes - reservedBytes, 0) / targetCount;
        boolean allowsOversize = targetCount == 1 && sizeBytes == 0 && !isThrottled;
        sharesLimit = targetCount > 1;
        for (int index = 0; index < targetCount; index++) {
            ShardFetch shardFetch = getShardFetch(targetIndexes[index]);
            int ownReservedBytes = shardFetch.getAdmission().getReservedBytes();
            shardFetch
                    .getAdmission()
                    .startPass(maxBytes / LIVE_SHARE_DIVISOR / targetCount, reservedBytes > ownReservedBytes);
            shardFetch.prepareRead(
                    shareBytes + ownReservedBytes, sizeBytes > 0, allowsOversize, CONFIRMATION_TIMEOUT_MS);
        }
        startRound(currentIndex);
    }

    private boolean lacksIdleResults(int shardIndex) {
        ShardFetch shardFetch = shardFetches[shardIndex];
        return shardFetch == null
                ? !response.isIncremental() && readers.get(shardIndex).hasPartitions()
                : shardFetch.lacksIdleResults();
    }

    private ShardFetch getShardFetch(int shardIndex) {
        ShardFetch shardFetch = shardFetches[shardIndex];
        if (shardFetch == null) {
            shardFetch = new ShardFetch(
                    readers.get(shardIndex),
                    new RecordBuffer(connection.getChannel().alloc(), memory),
                    new ColdReadAdmission(readers.get(shardIndex).getColdReads(), clock, arrivalMs, readWaitMs),
                    session.getRackRouter(),
                    verifier,
                    memory,
                    !response.isIncremental());
            shardFetches[shardIndex] = shardFetch;
        }
        return shardFetch;
    }

    /** Holds one count until every visit has started, so that no other thread changes the targets meanwhile. */
    private void startRound(int currentIndex) {
        runningVisitCount.set(targetCount + 1);
        boolean visitsCurrentShard = false;
        for (int index = 0; index < targetCount; index++) {
            int shardIndex = targetIndexes[index];
            if (shardIndex == currentIndex) {
                visitsCurrentShard = true;
            } else {
                scheduleVisit(shardIndex);
            }
        }
        if (visitsCurrentShard) {
            visitShard(currentIndex);
        }
        finishVisit(currentIndex);
    }

    private void scheduleVisit(int shardIndex) {
        readers.get(shardIndex).getPassFlow().execute(new Visit(this, shardIndex));
    }

    private void visitShard(int shardIndex) {
        if (getShardFetch(shardIndex).runSlice()) {
            finishVisit(shardIndex);
        } else {
            scheduleVisit(shardIndex);
        }
    }

    private void finishVisit(int currentIndex) {
        if (runningVisitCount.decrementAndGet() > 0) {
            return;
        }
        collectProgress();
        if (verifying) {
            finishVerification(currentIndex);
        } else {
            continuePass(currentIndex);
        }
    }

    private void collectProgress() {
        sizeBytes = 0;
        hasUnverifiedResult = false;
        hasActiveUnconfirmedResult = false;
        reservedBytes = 0;
        readDeadlineMs = ColdReadAdmission.NO_DEADLINE;
        hasWaitingRead = false;
        hasDeferredRead = false;
        hasLiveRecords = false;
        long repeatedReadDeadlineMs = ColdReadAdmission.NO_DEADLINE;
        for (ShardFetch shardFetch : shardFetches) {
            if (shardFetch != null) {
                sizeBytes += shardFetch.getBuffer().getSizeBytes();
                failed |= shardFetch.hasFailed();
                limited |= shardFetch.isLimited();
                diskReadPending |= shardFetch.isDiskReadPending();
                hasUnverifiedResult |= shardFetch.needsVerification();
                hasActiveUnconfirmedResult |= shardFetch.hasActiveUnconfirmedResult();
                ColdReadAdmission admission = shardFetch.getAdmission();
                reservedBytes += admission.getReservedBytes();
                readDeadlineMs = Math.max(readDeadlineMs, admission.getDeadlineMs());
                hasWaitingRead |= admission.hasWaitingRead();
                hasDeferredRead |= admission.hasDeferredRead();
                hasLiveRecords |= shardFetch.hasLiveRecords();
                repeatedReadDeadlineMs = Math.max(repeatedReadDeadlineMs, admission.getRepeatedReadDeadlineMs());
            }
        }
        if (hasLiveRecords && !isClientSlow) {
            readDeadlineMs = repeatedReadDeadlineMs;
        }
    }

    private void finishPass(int currentIndex) {
        boolean needsWholeLimit =
                ((limited || hasDeferredRead) && sizeBytes < minBytes) || (hasDeferredRead && readWaitMs > 0);
        if (sharesLimit && needsWholeLimit) {
            // A batch may fit the whole limit, or be the oversized one.
            takesTurns = true;
            sharesLimit = false;
            startPass(currentIndex, currentIndex);
        } else if (awaitReads(currentIndex) || !isComplete(timeout)) {
            for (ShardFetch shardFetch : shardFetches) {
                if (shardFetch != null) {
                    shardFetch.markRecordsOld();
                }
            }
            collectProgress();
            park(currentIndex);
        } else if (hasUnverifiedResult) {
            verifying = true;
            verificationStartNanos = clock.getMonotonicNanos();
            startVerification(currentIndex);
        } else {
            sendResponse();
        }
    }

    /** Returns whether the request must wait for cold reads. If so, an event resumes it at their deadline. */
    private boolean awaitReads(int currentIndex) {
        if (readDeadlineMs == ColdReadAdmission.NO_DEADLINE || session.isClosed()) {
            return false;
        }
        long remainingMs = readDeadlineMs - clock.getMonotonicMs();
        if (remainingMs > 0 && timerDeadlineMs != readDeadlineMs) {
            timerDeadlineMs = readDeadlineMs;
            ShardReader reader = readers.get(currentIndex);
            reader.getShard().getLoop().scheduleMs(remainingMs, reader::wakeOperation);
        }
        return remainingMs > 0;
    }

    private void startVerification(int currentIndex) {
        session.getParking().clearSignal();
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - verificationStartNanos);
        long timeoutMs = areRecordsDelayedByIdlePartitions() ? IDLE_CONFIRMATION_TIMEOUT_MS : CONFIRMATION_TIMEOUT_MS;
        boolean isLastRound = session.isClosed() || elapsedMs >= timeoutMs;
        targetCount = 0;
        for (int shardIndex = 0; shardIndex < shardFetches.length; shardIndex++) {
            ShardFetch shardFetch = shardFetches[shardIndex];
            if (shardFetch != null
                    && (shardFetch.needsVerification()
                            || readers.get(shardIndex).isReady())) {
                shardFetch.prepareVerification(isLastRound ? 0 : CONFIRMATION_TIMEOUT_MS - elapsedMs);
                targetIndexes[targetCount++] = shardIndex;
            }
        }
        startRound(currentIndex);
    }

    private void finishVerification(int currentIndex) {
        if (!hasUnverifiedResult) {
            sendResponse();
            return;
        }
        if (!idleTimerScheduled && areRecordsDelayedByIdlePartitions()) {
            idleTimerScheduled = true;
            ShardReader reader = readers.get(currentIndex);
            reader.getShard().getLoop().scheduleMs(IDLE_CONFIRMATION_TIMEOUT_MS, reader::wakeOperation);
        }
        park(currentIndex);
    }

    /** Refers to the previous round. A ready shard may have records for the next request. */
    private boolean areRecordsDelayedByIdlePartitions() {
        return !hasActiveUnconfirmedResult && (sizeBytes > 0 || readers.stream().anyMatch(ShardReader::isReady));
    }

    private void park(int currentIndex) {
        if (!session.getParking().tryPark(this)) {
            readers.get(currentIndex).getFlow().execute(() -> resumeOnShard(currentIndex));
        }
    }

    private void sendResponse() {
        boolean isLimited = limited || hasDeferredRead;
        session.recordResponse(
                isLimited, hasLiveRecords && !isLimited && !diskReadPending && sizeBytes < MAX_PACED_RESPONSE_BYTES);
        connection.getFlowOwner().setBacklog(limited || (hasDeferredRead && sizeBytes >= MIN_BACKLOG_BYTES));
        boolean hasRepeatedRead = false;
        List<RecordBuffer> buffers = new ArrayList<>(2);
        for (ShardFetch shardFetch : shardFetches) {
            if (shardFetch != null) {
                session.getVisitedPartitions().addAll(shardFetch.getResults());
                buffers.add(shardFetch.getBuffer());
                hasRepeatedRead |= shardFetch.getAdmission().hasRepeatedRead();
            }
        }
        long nowMs = clock.getMonotonicMs();
        session.getWaitPolicy().recordResponse(nowMs, hasLiveRecords, hasRepeatedRead, nowMs - arrivalMs);
        response.sendResponse(session, buffers);
    }

    private boolean isComplete(Timeout reached) {
        if (failed || limited || sizeBytes >= minBytes || (sizeBytes > 0 && hasDeferredRead && !hasWaitingRead)) {
            return true;
        }
        return switch (reached) {
            case NONE -> false;
            case MAX_WAIT -> sizeBytes > 0 || !diskReadPending;
            case FINAL -> true;
        };
    }

    private record FirstPass(FetchOperation operation, int shardIndex) implements Runnable {
        @Override
        public void run() {
            operation.startPass(shardIndex, shardIndex + operation.session.getFirstShardIndex());
        }
    }

    private record Visit(FetchOperation operation, int shardIndex) implements Runnable {
        @Override
        public void run() {
            operation.visitShard(shardIndex);
        }
    }
}
