package io.runflat.transport.netty;

import io.netty.channel.IoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.runflat.common.RecordStage;
import io.runflat.common.StageLatencies;
import java.lang.Thread.UncaughtExceptionHandler;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that also serves sockets. It uses epoll, whose timers have microsecond resolution, and elsewhere NIO,
 * which rounds them to milliseconds.
 */
public final class NettyEventLoop extends ExecutorEventLoop {
    /** Sockets are polled after this much task time. Netty's default of 1 s lets a chain of tasks starve them. */
    private static final long TASK_QUANTUM_MS = 1;

    private final IoEventLoop nettyLoop;
    private final SocketFamily socketFamily;
    private volatile @Nullable StageLatencies stageLatencies;

    private NettyEventLoop(IoEventLoop nettyLoop, SocketFamily socketFamily, UncaughtExceptionHandler errorHandler) {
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
        IoEventLoop nettyLoop = new SingleThreadIoEventLoop(
                null,
                createThreadFactory(threadName),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM_MS);
        return new NettyEventLoop(nettyLoop, socketFamily, errorHandler);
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
