package io.runflat.controller.raft;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Carries an entry above {@link #FRAGMENT_BYTES} as consecutive Raft entries. It is delivered at the position of its
 * last fragment, or never if the leadership ends first. An instance joins the fragments of one log, on one thread.
 */
final class EntryFragments {
    /** No valid varint starts like this, and therefore no metadata entry does. */
    private static final byte[] MARKER = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1};

    /** The marker, the size of the whole entry, and the fragment's index in it. */
    private static final int HEADER_BYTES = MARKER.length + 2 * Integer.BYTES;

    /** Bounds the copies that each replication request makes of its entries. */
    static final int FRAGMENT_BYTES = 4 << 20;

    private @Nullable ByteBuffer partialEntry;

    static Iterable<byte[]> splitEntry(byte[] entry) {
        if (entry.length <= FRAGMENT_BYTES && !isFragment(entry)) {
            return List.of(entry);
        }
        return () -> IntStream.range(0, Math.ceilDiv(entry.length, FRAGMENT_BYTES))
                .mapToObj(number -> createFragment(entry, number * FRAGMENT_BYTES))
                .iterator();
    }

    /** A snapshot must wait meanwhile, because it would cover fragments that the state does not contain. */
    boolean hasPartialEntry() {
        return partialEntry != null;
    }

    /** Returns the entry that {@code raftEntry} completes, or null. */
    byte @Nullable [] addRaftEntry(byte[] raftEntry) {
        ByteBuffer previous = partialEntry;
        partialEntry = null;
        if (!isFragment(raftEntry)) {
            return raftEntry;
        }
        ByteBuffer fragment = ByteBuffer.wrap(raftEntry).position(MARKER.length);
        int entryBytes = fragment.getInt();
        int index = fragment.getInt();
        ByteBuffer entry = index == 0 ? ByteBuffer.allocate(entryBytes) : previous;
        if (entry == null || entry.position() != index) {
            throw new IllegalStateException(
                    "Fragment at index " + index + " of a metadata entry does not follow its predecessor");
        }
        if (entry.put(fragment).hasRemaining()) {
            partialEntry = entry;
            return null;
        }
        return entry.array();
    }

    private static byte[] createFragment(byte[] entry, int index) {
        int length = Math.min(FRAGMENT_BYTES, entry.length - index);
        return ByteBuffer.allocate(HEADER_BYTES + length)
                .put(MARKER)
                .putInt(entry.length)
                .putInt(index)
                .put(entry, index, length)
                .array();
    }

    private static boolean isFragment(byte[] raftEntry) {
        return raftEntry.length >= MARKER.length
                && Arrays.equals(raftEntry, 0, MARKER.length, MARKER, 0, MARKER.length);
    }
}
