package io.runflat.storage.remote;

import io.runflat.common.EventLoop;
import io.runflat.common.store.ObjectStore;
import io.runflat.storage.RemoteLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Lists the keys under a prefix and deletes those that a rule selects, one page at a time. Runs on one event loop. */
public final class PrefixSweep {
    private final RemoteStorage storage;
    private final EventLoop loop;
    private final String prefix;
    private final Function<String, RemoteLog.Verdict> rule;
    private final Consumer<Boolean> callback;

    private PrefixSweep(
            RemoteStorage storage,
            EventLoop loop,
            String prefix,
            Function<String, RemoteLog.Verdict> rule,
            Consumer<Boolean> callback) {
        this.storage = storage;
        this.loop = loop;
        this.prefix = prefix;
        this.rule = rule;
        this.callback = callback;
    }

    /**
     * Deletes nothing in a store that is not the cluster's.
     *
     * @param rule receives each key without {@code prefix}, in ascending order, after the store has listed it
     * @param callback receives whether every request has succeeded
     */
    public static void startSweep(
            RemoteStorage storage,
            EventLoop loop,
            String prefix,
            Function<String, RemoteLog.Verdict> rule,
            Consumer<Boolean> callback) {
        startSweep(storage, loop, prefix, "", rule, callback);
    }

    /** Omits the keys up to {@code startAfterName}, which is without {@code prefix}. */
    static void startSweep(
            RemoteStorage storage,
            EventLoop loop,
            String prefix,
            String startAfterName,
            Function<String, RemoteLog.Verdict> rule,
            Consumer<Boolean> callback) {
        PrefixSweep sweep = new PrefixSweep(storage, loop, prefix, rule, callback);
        storage.sweepSlots.reserveUnits(
                1,
                loop,
                () -> sweep.continueAfter(
                        storage.client.verifyIdentity(ObjectStore.Priority.BACKGROUND),
                        _ -> sweep.listPage(prefix + startAfterName)));
    }

    private void listPage(String startAfterKey) {
        continueAfter(storage.client.listKeys(prefix, startAfterKey), this::sweepPage);
    }

    private void sweepPage(List<String> keys) {
        List<String> garbage = new ArrayList<>();
        boolean isLastPage = keys.isEmpty();
        for (int index = 0; index < keys.size() && !isLastPage; index++) {
            switch (rule.apply(keys.get(index).substring(prefix.length()))) {
                case DELETE -> garbage.add(keys.get(index));
                case KEEP -> {}
                case STOP -> isLastPage = true;
            }
        }
        Runnable nextStep = isLastPage ? () -> endSweep(true) : () -> listPage(keys.getLast());
        if (garbage.isEmpty()) {
            nextStep.run();
        } else {
            continueAfter(storage.client.deleteObjects(garbage), _ -> nextStep.run());
        }
    }

    private <T> void continueAfter(CompletableFuture<T> request, Consumer<T> nextStep) {
        StoreClient.continueOnLoop(request, loop, nextStep, _ -> endSweep(false));
    }

    private void endSweep(boolean hasSucceeded) {
        storage.sweepSlots.releaseUnits(1);
        callback.accept(hasSucceeded);
    }
}
