package io.runflat.storage;

/** The offsets from {@code startOffset} to {@code endOffset} (exclusive). Both are batch boundaries. */
public record OffsetRange(long startOffset, long endOffset) {
    public boolean containsOffset(long offset) {
        return startOffset <= offset && offset < endOffset;
    }

    @Override
    public String toString() {
        return "offsets " + startOffset + " to " + (endOffset - 1);
    }
}
