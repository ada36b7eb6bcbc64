package io.runflat.transport.netty;

import io.netty.util.concurrent.DefaultEventExecutor;
import java.lang.Thread.UncaughtExceptionHandler;

/** An event loop without sockets, whose tasks may block on a disk. Its thread is never interrupted. */
public final class ThreadEventLoop extends ExecutorEventLoop {
    private ThreadEventLoop(String threadName, UncaughtExceptionHandler errorHandler) {
        super(new DefaultEventExecutor(createThreadFactory(threadName)), errorHandler);
    }

    /** An exception that escapes a task halts the process. */
    public static ThreadEventLoop start(String threadName) {
        return start(threadName, FatalErrors::haltProcess);
    }

    public static ThreadEventLoop start(String threadName, UncaughtExceptionHandler errorHandler) {
        return new ThreadEventLoop(threadName, errorHandler);
    }
}
