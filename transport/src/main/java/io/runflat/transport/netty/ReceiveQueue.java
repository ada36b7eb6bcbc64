package io.runflat.transport.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The input that the kernel holds for a TCP socket. Netty has no accessor for it. */
public final class ReceiveQueue {
    private static final long FIONREAD = 0x541B;

    /** Linked at the first call, which is on Linux. */
    private static final class Ioctl {
        static final MethodHandle HANDLE = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
                        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
                        Linker.Option.firstVariadicArg(2));
    }

    private ReceiveQueue() {}

    /**
     * Returns whether at least {@code byteCount} can be read at once. Without epoll, it returns whether {@code channel}
     * is open. Only on the channel's loop.
     */
    public static boolean hasUnreadBytes(Channel channel, int byteCount) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
            return channel.isOpen();
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment unreadBytes = arena.allocate(JAVA_INT);
            int result = (int) Ioctl.HANDLE.invokeExact(socket.fd().intValue(), FIONREAD, unreadBytes);
            return result == 0 && unreadBytes.get(JAVA_INT, 0) >= byteCount;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call ioctl(FIONREAD) for " + channel, e);
        }
    }
}
