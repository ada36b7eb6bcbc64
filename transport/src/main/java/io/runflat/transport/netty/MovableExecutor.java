package io.runflat.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.internal.PlatformDependent;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A Netty event loop without a thread of its own. Its tasks, timers and channels run on one {@link LoopThread} at a
 * time, and move to another between two cycles. Only that thread calls the package-private methods.
 */
final class MovableExecutor extends AbstractScheduledEventExecutor implements IoEventLoop {
    private final LoopGroup group;
    private final Queue<Runnable> tasks = PlatformDependent.newMpscQueue();
    private final Queue<Runnable> cycleEndTasks = new ArrayDeque<>();
    private final SequencedSet<Registration> registrations = new LinkedHashSet<>();

    /** The thread to wake for a new task. It may not have attached this executor yet. */
    private volatile LoopThread host;

    /** Null during a move. */
    private volatile @Nullable Thread owner;

    private volatile boolean terminated;

    MovableExecutor(LoopGroup group, LoopThread host) {
        this.group = group;
        this.host = host;
    }

    /** Removes the channels from the current thread's poller. {@code nextHost} must then call {@link #attach}. */
    void detach(LoopThread nextHost) {
        // Netty's removal scans all following consecutive descriptors, so ascending order takes quadratic time.
        registrations.reversed().removeIf(registration -> !registration.current.cancel());
        owner = null;
        host = nextHost;
    }

    void attach() {
        owner = Thread.currentThread();
        List.copyOf(registrations).forEach(Registration::registerAgain);
    }

    int getRegistrationCount() {
        return registrations.size();
    }

    boolean hasTasks() {
        return !tasks.isEmpty() || !cycleEndTasks.isEmpty();
    }

    /** Returns the time of the next timer on Netty's ticker, or -1. */
    long getDeadlineNanos() {
        return nextScheduledTaskDeadlineNanos();
    }

    void enqueueDueTimers(long nowNanos) {
        for (Runnable timer = pollScheduledTask(nowNanos); timer != null; timer = pollScheduledTask(nowNanos)) {
            tasks.add(timer);
        }
    }

    /** Returns false if there is no task. */
    boolean runNextTask() {
        Runnable task = tasks.poll();
        if (task != null) {
            safeExecute(task);
        }
        return task != null;
    }

    void addCycleEndTask(Runnable task) {
        cycleEndTasks.add(task);
    }

    /** The tasks that these add wait for the next call. */
    void runCycleEndTasks() {
        for (int count = cycleEndTasks.size(); count > 0; count--) {
            safeExecute(cycleEndTasks.remove());
        }
    }

    void cancelTimers() {
        cancelScheduledTasks();
    }

    void markTerminated() {
        terminated = true;
    }

    @Override
    public void execute(Runnable task) {
        if (terminated) {
            throw new RejectedExecutionException("The event loop is closed");
        }
        tasks.add(task);
        host.wakeUp();
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return thread.equals(owner);
    }

    @Override
    public Future<IoRegistration> register(IoHandle handle) {
        Promise<IoRegistration> promise = newPromise();
        if (inEventLoop()) {
            registerHandle(handle, promise);
        } else {
            execute(() -> registerHandle(handle, promise));
        }
        return promise;
    }

    private void registerHandle(IoHandle handle, Promise<IoRegistration> promise) {
        Registration registration;
        try {
            if (isShuttingDown()) {
                throw new RejectedExecutionException("The event loop is closing");
            }
            registration = new Registration(handle, host.getIoHandler().register(handle));
        } catch (Exception e) {
            promise.setFailure(e);
            return;
        }
        registrations.add(registration);
        promise.setSuccess(registration);
    }

    @Override
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    public ChannelFuture register(ChannelPromise promise) {
        promise.channel().unsafe().register(this, promise);
        return promise;
    }

    @Deprecated
    @Override
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        channel.unsafe().register(this, promise);
        return promise;
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return host.getIoHandler().isCompatible(handleType);
    }

    @Override
    public boolean isIoType(Class<? extends IoHandler> handlerType) {
        return handlerType.isInstance(host.getIoHandler());
    }

    @Override
    public @Nullable EventLoopGroup parent() {
        return null;
    }

    @Override
    public IoEventLoop next() {
        return this;
    }

    LoopGroup getGroup() {
        return group;
    }

    /** Closes all loops of the group at once. */
    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        group.requestClose();
        return terminationFuture();
    }

    @Deprecated
    @Override
    public void shutdown() {
        group.requestClose();
    }

    @Override
    public Future<?> terminationFuture() {
        return group.getTerminationFuture();
    }

    @Override
    public boolean isShuttingDown() {
        return group.isClosing();
    }

    @Override
    public boolean isShutdown() {
        return terminated;
    }

    @Override
    public boolean isTerminated() {
        return terminationFuture().isDone();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        return terminationFuture().await(timeout, unit);
    }

    /** Outlives the registration with one poller. Readiness is level-triggered, so a move loses no event. */
    private final class Registration implements IoRegistration {
        private final IoHandle handle;
        private IoRegistration current;
        private @Nullable IoOps lastOps;

        Registration(IoHandle handle, IoRegistration current) {
            this.handle = handle;
            this.current = current;
        }

        void registerAgain() {
            try {
                current = host.getIoHandler().register(handle);
                if (lastOps != null) {
                    current.submit(lastOps);
                }
            } catch (Exception e) {
                throw new IllegalStateException("Cannot move a channel to another thread: handle=" + handle, e);
            }
        }

        @Override
        @SuppressWarnings("TypeParameterUnusedInFormals")
        public <T> T attachment() {
            return current.attachment();
        }

        @Override
        public long submit(IoOps ops) {
            lastOps = ops;
            return current.submit(ops);
        }

        @Override
        public boolean isValid() {
            return current.isValid();
        }

        @Override
        public boolean cancel() {
            registrations.remove(this);
            return current.cancel();
        }
    }
}
