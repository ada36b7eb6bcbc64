package io.runflat.kafka.group;

import io.runflat.kafka.api.RequestContext;
import io.runflat.metadata.security.AclOperation;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiMessage;

/** Serves a request that names several groups, whose coordinators run on different event loops. */
final class MultiGroupRequests {
    /** Each group costs a task on a shard's event loop, and in OffsetFetch a log entry. */
    static final int MAX_GROUP_COUNT = 20_000;

    private MultiGroupRequests() {}

    /**
     * Invokes {@code call} once for each distinct group ID, and sends the response for the results, in the same order,
     * from the thread that completes last. A group on which the client may not perform {@code operation} gets the result of
     * {@code refusalFactory} instead.
     */
    static <R> void serveGroups(
            RequestContext context,
            Collection<String> requestedIds,
            AclOperation operation,
            Function<String, R> refusalFactory,
            BiConsumer<String, Consumer<R>> call,
            Function<List<R>, ApiMessage> responseFactory) {
        if (requestedIds.size() > MAX_GROUP_COUNT) {
            context.closeConnection(
                    "request names " + requestedIds.size() + " groups; the limit is " + MAX_GROUP_COUNT);
            return;
        }
        List<String> groupIds = requestedIds.stream().distinct().toList();
        if (groupIds.isEmpty()) {
            context.sendResponse(responseFactory.apply(List.of()));
            return;
        }
        AtomicReferenceArray<R> results = new AtomicReferenceArray<>(groupIds.size());
        AtomicInteger remainingCount = new AtomicInteger(groupIds.size());
        for (int index = 0; index < groupIds.size(); index++) {
            int resultIndex = index;
            Consumer<R> callback = result -> {
                results.set(resultIndex, result);
                if (remainingCount.decrementAndGet() == 0) {
                    context.sendResponse(responseFactory.apply(IntStream.range(0, results.length())
                            .mapToObj(results::get)
                            .toList()));
                }
            };
            String groupId = groupIds.get(index);
            if (context.getPermissions().isAllowedOnGroup(operation, groupId)) {
                call.accept(groupId, callback);
            } else {
                callback.accept(refusalFactory.apply(groupId));
            }
        }
    }
}
