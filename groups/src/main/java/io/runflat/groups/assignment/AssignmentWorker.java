package io.runflat.groups.assignment;

import io.runflat.common.Clock;
import io.runflat.metadata.ClusterImage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a broker's large computations in slices. Thread-safe. Callbacks run on the assignor's thread. */
public final class AssignmentWorker {
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Ends a slice on a simulated clock. */
    private static final int MAX_SLICE_STEP_COUNT = 16_384;

    private final Supplier<Executor> flowFactory;
    private final Clock clock;
    private @Nullable TopicIndex index;

    /** @param flowFactory returns executors that share one thread fairly */
    public AssignmentWorker(Supplier<Executor> flowFactory, Clock clock) {
        this.flowFactory = flowFactory;
        this.clock = clock;
    }

    /** {@code onEnded} also runs after a cancellation. */
    public void startComputation(TargetComputation computation, ClusterImage image, Runnable onEnded) {
        Executor flow = flowFactory.get();
        flow.execute(() -> runSlice(flow, applyImage(image), computation, onEnded));
    }

    /** {@code callback} receives whether a topic, a partition count or an ACL has changed since {@code target}. */
    public void checkTopics(Target target, ClusterImage image, Consumer<Boolean> callback) {
        long changeCount = target.getTopics().indexChangeCount();
        flowFactory.get().execute(() -> callback.accept(applyImage(image).getChangeCount() != changeCount));
    }

    private TopicIndex applyImage(ClusterImage image) {
        if (index == null) {
            index = new TopicIndex(image);
        }
        index.applyImage(image);
        return index;
    }

    private void runSlice(Executor flow, TopicIndex topics, TargetComputation computation, Runnable onEnded) {
        if (computation.runSlice(topics, new SliceLimit())) {
            onEnded.run();
        } else {
            flow.execute(() -> runSlice(flow, topics, computation, onEnded));
        }
    }

    private final class SliceLimit implements BooleanSupplier {
        private final long startNanos = clock.getMonotonicNanos();
        private int stepCount;

        @Override
        public boolean getAsBoolean() {
            return ++stepCount < MAX_SLICE_STEP_COUNT && clock.getMonotonicNanos() - startNanos < SLICE_NANOS;
        }
    }
}
