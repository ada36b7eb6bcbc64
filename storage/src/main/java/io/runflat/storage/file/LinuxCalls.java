package io.runflat.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** The system calls of Linux that the JDK does not offer. Thread-safe. */
@SuppressWarnings("restricted") // The launcher enables native access.
public final class LinuxCalls {
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x4022;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_NOHUGEPAGE = 15;
    private static final VarHandle INT_ELEMENT = JAVA_INT.varHandle();
    private static final MethodHandle MMAP = linkFunction(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final MethodHandle OPEN = linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle SYNCFS = linkFunction("syncfs", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    public static final int PAGE_BYTES =
            (int) callFunction(linkFunction("getpagesize", FunctionDescriptor.of(JAVA_INT)));

    private LinuxCalls() {}

    /** Reserves addresses for the life of the process. A page takes memory from its first write. */
    public static MemorySegment mapRegion(long sizeBytes) {
        long address =
                (long) callFunction(MMAP, 0L, sizeBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0L);
        if (address == -1) {
            throw new OutOfMemoryError("mmap of " + sizeBytes + " bytes for log buffers failed");
        }
        // The kernel would fill released pages again to form a huge one.
        callFunction(MADVISE, address, sizeBytes, MADV_NOHUGEPAGE);
        return MemorySegment.ofAddress(address).reinterpret(sizeBytes);
    }

    /**
     * Faults in part of a region from {@link #mapRegion}, as huge pages where the kernel has them. Adding 0 atomically
     * is a write that keeps whatever another thread stores meanwhile.
     */
    public static void populatePages(MemorySegment pages) {
        callFunction(MADVISE, pages.address(), pages.byteSize(), MADV_HUGEPAGE);
        for (long offset = 0; offset < pages.byteSize(); offset += PAGE_BYTES) {
            var _ = (int) INT_ELEMENT.getAndAdd(pages, offset, 0);
        }
        callFunction(MADVISE, pages.address(), pages.byteSize(), MADV_NOHUGEPAGE);
    }

    /** Frees the memory of {@code pages}, a page-aligned part of a region, and keeps its addresses usable. */
    public static void releasePages(ByteBuffer pages) {
        callFunction(MADVISE, MemorySegment.ofBuffer(pages).address(), (long) pages.capacity(), MADV_DONTNEED);
    }

    /** Returns false if {@code directory} cannot be opened, as when the process is out of descriptors. */
    static boolean trySyncVolume(Path directory) throws IOException {
        int descriptor;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) callFunction(OPEN, arena.allocateFrom(directory.toString()), O_RDONLY_CLOEXEC);
        }
        if (descriptor < 0) {
            return false;
        }
        int result = (int) callFunction(SYNCFS, descriptor);
        callFunction(CLOSE, descriptor);
        if (result != 0) {
            throw new IOException("syncfs of the volume of " + directory + " failed");
        }
        return true;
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
