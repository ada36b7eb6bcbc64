package io.runflat.storage.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/** Anonymous memory from the Linux kernel, which can be returned page by page. Thread-safe. */
@SuppressWarnings("restricted") // The launcher enables native access.
final class NativePages {
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x4022;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_NOHUGEPAGE = 15;
    private static final MethodHandle MMAP = linkFunction(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    static final int PAGE_BYTES = (int) callFunction(linkFunction("getpagesize", FunctionDescriptor.of(JAVA_INT)));

    private NativePages() {}

    /** Reserves addresses for the life of the process. A page takes memory from its first write. */
    static ByteBuffer mapRegion(int sizeBytes) {
        long address = (long)
                callFunction(MMAP, 0L, (long) sizeBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0L);
        if (address == -1) {
            throw new OutOfMemoryError("mmap of " + sizeBytes + " bytes for log buffers failed");
        }
        // The kernel would fill released pages again to form a huge one.
        callFunction(MADVISE, address, (long) sizeBytes, MADV_NOHUGEPAGE);
        return MemorySegment.ofAddress(address).reinterpret(sizeBytes).asByteBuffer();
    }

    /** Frees the memory of {@code pages}, a page-aligned part of a region, and keeps its addresses usable. */
    static void releasePages(ByteBuffer pages) {
        callFunction(MADVISE, MemorySegment.ofBuffer(pages).address(), (long) pages.capacity(), MADV_DONTNEED);
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static Object callFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("Native call " + function + " failed", e);
        }
    }
}
