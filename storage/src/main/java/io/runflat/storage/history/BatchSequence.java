package io.runflat.storage.history;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import java.util.ArrayList;
import java.util.List;

/**
 * What a {@link ProducerTable} remembers of one batch. The payload of a placeholder lists these for the lost batches, in
 * offset order, so that a replica without those batches still recognizes their retries and successors.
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

    /** Decodes the payload of the placeholder at {@code index}, which may come from a peer. */
    public static List<BatchSequence> decodeSequences(ByteBuf buffer, int index) {
        int payloadBytes = RecordBatches.getSize(buffer, index) - RecordBatches.HEADER_SIZE;
        checkFormat(payloadBytes % SIZE == 0, "Invalid size of a placeholder's payload", payloadBytes);
        ByteBuf input = buffer.slice(index + RecordBatches.HEADER_SIZE, payloadBytes);
        List<BatchSequence> sequences = new ArrayList<>();
        long minOffset = RecordBatches.getBaseOffset(buffer, index);
        long endOffset = RecordBatches.getEndOffset(buffer, index);
        while (input.isReadable()) {
            BatchSequence sequence = new BatchSequence(
                    input.readLong(), input.readLong(), input.readShort(), input.readInt(), input.readInt());
            checkFormat(
                    sequence.baseOffset >= minOffset && sequence.baseOffset < endOffset && sequence.producerId >= 0,
                    "Invalid sequence in a placeholder",
                    sequence);
            minOffset = sequence.baseOffset + 1;
            sequences.add(sequence);
        }
        return sequences;
    }
}
