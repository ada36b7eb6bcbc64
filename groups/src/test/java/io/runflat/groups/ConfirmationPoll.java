package io.runflat.groups;

import io.runflat.common.EventLoop;
import io.runflat.replication.Confirmation;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The read barrier of the fakes, whose tests change the condition by assigning a field. */
public final class ConfirmationPoll {
    private ConfirmationPoll() {}

    /** Polls {@code condition} every millisecond until it returns a result other than null. */
    public static void awaitCondition(
            EventLoop loop, long timeoutMs, Supplier<Confirmation> condition, Consumer<Confirmation> callback) {
        Confirmation result = condition.get();
        if (result != null || timeoutMs <= 0) {
            callback.accept(result != null ? result : Confirmation.TIMED_OUT);
        } else {
            loop.scheduleMs(1, () -> awaitCondition(loop, timeoutMs - 1, condition, callback));
        }
    }
}
