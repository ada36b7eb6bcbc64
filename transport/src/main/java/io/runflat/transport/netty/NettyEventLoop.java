package io.runflat.transport.netty;

import io.netty.channel.IoEventLoop;
import io.runflat.common.RecordStage;
import io.runflat.common.StageLatencies;
import java.lang.Thread.UncaughtExceptionHandler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An event loop that also serves sockets. See {@link LoopThread} for its cycle. */
public final class NettyEventLoop extends ExecutorEventLoop {
    private final MovableExecutor nettyLoop;
    private final SocketFamily socketFamily;
    private volatile @Nullable StageLatencies stageLatencies;

    private NettyEventLoop(
            MovableExecutor nettyLoop, SocketFamily socketFamily, UncaughtExceptionHandler errorHandler) {
        super(nettyLoop, errorHandler);
        this.nettyLoop = nettyLoop;
        this.socketFamily = socketFamily;
    }

    /** An exception that escapes a task halts the process. */
    public static NettyEventLoop start(String threadName) {
        return start(threadName, FatalErrors::haltProcess);
    }

    public static NettyEventLoop start(String threadName, UncaughtExceptionHandler errorHandler) {
        return start(threadName, SocketFamily.TCP, errorHandler);
    }

    public static NettyEventLoop start(
            String threadName, SocketFamily socketFamily, UncaughtExceptionHandler errorHandler) {
        return startShards(List.of(threadName), 1, socketFamily, errorHandler).getFirst();
    }

    /**
     * Starts one loop per name. The loops share one thread until their load needs more, up to {@code maxThreadCount}.
     * Closing one closes all.
     */
    public static List<NettyEventLoop> startShards(
            List<String> threadNames,
            int maxThreadCount,
            SocketFamily socketFamily,
            UncaughtExceptionHandler errorHandler) {
        return new LoopGroup(threadNames.size(), maxThreadCount)
                .startThreads(threadNames, errorHandler).stream()
                        .map(executor -> new NettyEventLoop(executor, socketFamily, errorHandler))
                        .toList();
    }

    @Override
    public void executeAtCycleEnd(Runnable task) {
        assert nettyLoop.inEventLoop();
        nettyLoop.addCycleEndTask(guardTask(task));
    }

    /** Returns the CPU time of all loops that were started with this one, divided by the threads that they may use. */
    public long getMeanGroupCpuNanos() {
        return nettyLoop.getGroup().getMeanCpuNanos();
    }

    public IoEventLoop getNettyLoop() {
        return nettyLoop;
    }

    public void setStageLatencies(StageLatencies latencies) {
        stageLatencies = latencies;
    }

    @Override
    public void recordStage(RecordStage stage, long startNanos) {
        StageLatencies latencies = stageLatencies;
        if (latencies != null) {
            latencies.getHistogram(stage).recordNanos(getClock().getMonotonicNanos() - startNanos);
        }
    }

    SocketFamily getSocketFamily() {
        return socketFamily;
    }
}
