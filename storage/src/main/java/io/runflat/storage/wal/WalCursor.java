package io.runflat.storage.wal;

/** The location and sequence number of a frame. At the end of {@code file}, the frame starts another file. */
public record WalCursor(WalFile file, int position, long sequence) {
    public static WalCursor beforeAnyFile(long sequence) {
        return new WalCursor(WalFile.NONE, 0, sequence);
    }

    boolean isAtEndOfFile() {
        return position == file.sizeBytes();
    }

    WalCursor skipFrame(int frameBytes) {
        return new WalCursor(file, position + frameBytes, sequence + 1);
    }
}
