package io.runflat.storage.history;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.storage.LostRange;
import java.util.ArrayList;
import java.util.List;

/**
 * What a {@link ProducerTable} remembers of one batch. A lost range lists these for the lost batches, in offset order,
 * so that a replica without those batches still recognizes their retries and successors.
 */
public record BatchSequence(long baseOffset, long producerId, short producerEpoch, int baseSequence, int recordCount) {
    private static final int SIZE = 2 * Long.BYTES + Short.BYTES + 2 * Integer.BYTES;

    public static ByteBuf encodeSequences(List<BatchSequence> sequences) {
        ByteBuf output = Unpooled.buffer(sequences.size() * SIZE);
        for (BatchSequence sequence : sequences) {
            output.writeLong(sequence.baseOffset).writeLong(sequence.producerId).writeShort(sequence.producerEpoch);
            output.writeInt(sequence.baseSequence).writeInt(sequence.recordCount);
        }
        return output;
    }

    /** {@code lost} may come from a peer. */
    public static List<BatchSequence> decodeSequences(LostRange lost) {
        checkFormat(
                lost.sequences().length % SIZE == 0,
                "Invalid size of a lost range's sequences: sizeBytes=%s",
                lost.sequences().length);
        ByteBuf input = Unpooled.wrappedBuffer(lost.sequences());
        List<BatchSequence> sequences = new ArrayList<>();
        long minOffset = lost.range().startOffset();
        long endOffset = lost.range().endOffset();
        while (input.isReadable()) {
            BatchSequence sequence = new BatchSequence(
                    input.readLong(), input.readLong(), input.readShort(), input.readInt(), input.readInt());
            checkFormat(
                    sequence.baseOffset >= minOffset && sequence.baseOffset < endOffset && sequence.producerId >= 0,
                    "Invalid sequence in a lost range: sequence=%s",
                    sequence);
            minOffset = sequence.baseOffset + 1;
            sequences.add(sequence);
        }
        return sequences;
    }
}
