package io.runflat.kafka.group;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.metadata.security.AclOperation;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * A request that names several groups or transactional IDs, whose coordinators run on different event loops. It asks a
 * bounded number of them at a time.
 *
 * @param <R> a coordinator's result for one group
 */
public final class MultiGroupRequest<R> {
    /** Each group costs a task on a shard's event loop, and in OffsetFetch a log entry. */
    static final int MAX_GROUP_COUNT = 20_000;

    private static final int WINDOW_GROUP_COUNT = 128;

    /**
     * @param countItems returns the number of members or offsets in a result
     * @param createFailure returns the result for a group that is not asked, or whose result does not fit into memory
     */
    public record Call<R>(
            BiPredicate<Permissions, String> isAllowed,
            CoordinatorError authorizationError,
            BiConsumer<String, Consumer<R>> askCoordinator,
            ToIntFunction<R> countItems,
            Function<CoordinatorError, R> createFailure) {

        /** For groups, on each of which the client needs {@code operation}. */
        Call(
                AclOperation operation,
                BiConsumer<String, Consumer<R>> askCoordinator,
                ToIntFunction<R> countItems,
                Function<CoordinatorError, R> createFailure) {
            this(
                    (permissions, groupId) -> permissions.isAllowedOnGroup(operation, groupId),
                    CoordinatorError.GROUP_AUTHORIZATION_FAILED,
                    askCoordinator,
                    countItems,
                    createFailure);
        }
    }

    private final RequestContext context;
    private final Call<R> call;
    private final Function<Map<String, R>, ApiMessage> responseFactory;
    private final List<String> groupIds;
    private final AtomicReferenceArray<R> results;
    private final AtomicInteger itemCount = new AtomicInteger();

    private MultiGroupRequest(
            RequestContext context,
            List<String> groupIds,
            Call<R> call,
            Function<Map<String, R>, ApiMessage> responseFactory) {
        this.context = context;
        this.groupIds = groupIds;
        this.call = call;
        this.responseFactory = responseFactory;
        this.results = new AtomicReferenceArray<>(groupIds.size());
    }

    /** {@code responseFactory} gets one result for each distinct group ID, in the order of the request. */
    public static <R> void serveGroups(
            RequestContext context,
            Collection<String> requestedIds,
            Call<R> call,
            Function<Map<String, R>, ApiMessage> responseFactory) {
        if (requestedIds.size() > MAX_GROUP_COUNT) {
            context.closeConnection(
                    "request names " + requestedIds.size() + " groups; the limit is " + MAX_GROUP_COUNT);
        } else if (requestedIds.isEmpty()) {
            context.sendResponse(responseFactory.apply(Map.of()));
        } else {
            new MultiGroupRequest<>(context, requestedIds.stream().distinct().toList(), call, responseFactory)
                    .startWindow(0);
        }
    }

    private void startWindow(int startIndex) {
        int endIndex = Math.min(startIndex + WINDOW_GROUP_COUNT, groupIds.size());
        AtomicInteger remainingCount = new AtomicInteger(endIndex - startIndex);
        for (int index = startIndex; index < endIndex; index++) {
            int resultIndex = index;
            Consumer<R> callback = result -> {
                results.set(resultIndex, admitResult(result));
                if (remainingCount.decrementAndGet() == 0) {
                    finishWindow(endIndex);
                }
            };
            if (call.isAllowed().test(context.getPermissions(), groupIds.get(index))) {
                call.askCoordinator().accept(groupIds.get(index), callback);
            } else {
                callback.accept(call.createFailure().apply(call.authorizationError()));
            }
        }
    }

    /** Clients retry the group after this error, without looking for another coordinator. */
    private R admitResult(R result) {
        int count = call.countItems().applyAsInt(result);
        itemCount.addAndGet(count);
        return context.tryReserveResult((long) count * RequestContext.ITEM_HEAP_BYTES)
                ? result
                : call.createFailure().apply(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS);
    }

    private void finishWindow(int endIndex) {
        if (endIndex < groupIds.size()) {
            context.runOnWorker(() -> startWindow(endIndex));
            return;
        }
        context.buildResponse(groupIds.size() + itemCount.get(), () -> {
            Map<String, R> resultsById = new LinkedHashMap<>();
            for (int index = 0; index < groupIds.size(); index++) {
                resultsById.put(groupIds.get(index), results.get(index));
            }
            return responseFactory.apply(resultsById);
        });
    }
}
