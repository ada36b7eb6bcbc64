package io.runflat.kafka.transaction;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.TransactionCoordinators;
import io.runflat.groups.assignment.TopicPatterns;
import io.runflat.groups.model.TransactionListing;
import io.runflat.groups.model.TransactionState;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.metadata.security.AclOperation;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * One ListTransactions request. It holds the IDs of one partition at a time, charges them before they are copied, and
 * filters them in slices. One step runs at a time.
 */
final class ListTransactionsOperation {
    /** Kafka's states, two of which never occur here. */
    private static final Set<String> STATE_NAMES = Stream.concat(
                    Arrays.stream(TransactionState.values()).map(TransactionState::getProtocolName),
                    Stream.of("PrepareEpochFence", "Dead"))
            .collect(Collectors.toUnmodifiableSet());

    /** A {@link TransactionListing.Entry}, or its element of the response. Both share the ID with the coordinator. */
    private static final int ENTRY_HEAP_BYTES = 96;

    /** A slice ends with the ID that reaches this many characters. The longest pattern then takes milliseconds. */
    private static final int PATTERN_SLICE_CHARACTER_COUNT = 512;

    private static final int SLICE_CHARACTER_COUNT = 1 << 17;
    private static final long TIMEOUT_MS = 60_000;

    private final TransactionCoordinators coordinators;
    private final RequestContext context;
    private final ListTransactionsResponseData response = new ListTransactionsResponseData();
    private final Predicate<TransactionListing.Entry> filter;

    /** Each slice compiles it, because its program can take far more heap than the request. */
    private final String pattern;

    private final Queue<PartitionId> partitionIds = new ArrayDeque<>();
    private final long deadlineMs;

    /** The charge for the current partition's entries, without those that the response has taken over. */
    private long partitionBytes;

    /** {@code pattern} is empty, or {@link TopicPatterns#findError} has accepted it. */
    ListTransactionsOperation(
            TransactionCoordinators coordinators,
            ListTransactionsRequestData request,
            String pattern,
            RequestContext context) {
        this.coordinators = coordinators;
        this.context = context;
        this.pattern = pattern;
        this.filter = createFilter(request, context);
        this.deadlineMs = context.getLoop().getClock().getMonotonicMs() + TIMEOUT_MS;
        response.setUnknownStateFilters(request.stateFilters().stream()
                .filter(name -> !STATE_NAMES.contains(name))
                .toList());
    }

    void startListing() {
        List<PartitionId> ledPartitionIds = coordinators.findLedPartitions();
        if (ledPartitionIds == null) {
            sendError(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        } else {
            partitionIds.addAll(ledPartitionIds);
            listNextPartition();
        }
    }

    private void listNextPartition() {
        if (partitionIds.isEmpty()) {
            context.runOnWorker(() -> context.sendResponse(response));
            return;
        }
        coordinators.listTransactions(partitionIds.remove(), this::tryReserveEntries, listing -> {
            if (listing.error() == CoordinatorError.NONE) {
                scheduleSlice(listing.entries().iterator());
            } else {
                // The admin client retries only this error.
                context.runStep(() -> sendError(Errors.COORDINATOR_LOAD_IN_PROGRESS));
            }
        });
    }

    private boolean tryReserveEntries(int entryCount) {
        long byteCount = (long) entryCount * ENTRY_HEAP_BYTES;
        boolean isReserved = context.tryReserveResult(byteCount);
        partitionBytes += isReserved ? byteCount : 0;
        return isReserved;
    }

    private void scheduleSlice(Iterator<TransactionListing.Entry> entries) {
        if (!pattern.isEmpty()) {
            context.runOnPatternWorker(() -> filterSlice(entries, PATTERN_SLICE_CHARACTER_COUNT));
        } else {
            context.runOnWorker(() -> filterSlice(entries, SLICE_CHARACTER_COUNT));
        }
    }

    private void filterSlice(Iterator<TransactionListing.Entry> entries, int maxCharacterCount) {
        if (context.cancelIfClosed()) {
            return;
        }
        if (context.getLoop().getClock().getMonotonicMs() >= deadlineMs) {
            sendError(Errors.REQUEST_TIMED_OUT);
            return;
        }
        Predicate<String> matchesPattern = pattern.isEmpty() ? _ -> true : TopicPatterns.compileFilter(pattern);
        for (int characterCount = 0; characterCount < maxCharacterCount && entries.hasNext(); ) {
            TransactionListing.Entry entry = entries.next();
            characterCount += 1 + entry.transactionalId().length();
            if (filter.test(entry) && matchesPattern.test(entry.transactionalId())) {
                partitionBytes -= ENTRY_HEAP_BYTES;
                response.transactionStates()
                        .add(new ListTransactionsResponseData.TransactionState()
                                .setTransactionalId(entry.transactionalId())
                                .setProducerId(entry.producer().producerId())
                                .setTransactionState(entry.state().getProtocolName()));
            }
        }
        if (entries.hasNext()) {
            scheduleSlice(entries);
        } else {
            context.releaseResult(partitionBytes);
            partitionBytes = 0;
            listNextPartition();
        }
    }

    private void sendError(Errors error) {
        context.sendResponse(new ListTransactionsResponseData().setErrorCode(error.code()));
    }

    private static Predicate<TransactionListing.Entry> createFilter(
            ListTransactionsRequestData request, RequestContext context) {
        Set<String> states = new HashSet<>(request.stateFilters());
        Set<Long> producerIds = new HashSet<>(request.producerIdFilters());
        Permissions permissions = context.getPermissions();
        long nowMs = context.getLoop().getClock().getWallClockMs();
        return entry -> (states.isEmpty() || states.contains(entry.state().getProtocolName()))
                && (producerIds.isEmpty()
                        || producerIds.contains(entry.producer().producerId()))
                && (request.durationFilter() < 0
                        || (entry.startWallClockMs() >= 0
                                && nowMs - entry.startWallClockMs() > request.durationFilter()))
                && permissions.hasTransactionalIdOperation(AclOperation.DESCRIBE, entry.transactionalId());
    }
}
