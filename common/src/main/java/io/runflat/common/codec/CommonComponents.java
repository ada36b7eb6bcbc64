package io.runflat.common.codec;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The values that the {@link ComponentCodec}s share. */
public final class CommonComponents {
    private CommonComponents() {}

    public static void writePartitionId(PartitionId id, Encoder output) {
        int partitionLengthIndex = output.beginRecord();
        int topicLengthIndex = output.beginRecord();
        output.writeNumber(id.topicId().high());
        output.writeNumber(id.topicId().low());
        output.endRecord(topicLengthIndex);
        output.writeNumber(id.index());
        output.endRecord(partitionLengthIndex);
    }

    public static PartitionId readPartitionId(Decoder input) {
        int outerEndIndex = input.beginRecord();
        int partitionEndIndex = input.beginRecord();
        TopicId topicId = new TopicId(input.readLong(), input.readLong());
        input.endRecord(partitionEndIndex);
        PartitionId id = new PartitionId(topicId, input.readInt());
        input.endRecord(outerEndIndex);
        return id;
    }

    public static void writeDirectoryId(DirectoryId id, Encoder output) {
        int lengthIndex = output.beginRecord();
        output.writeNumber(id.value());
        output.endRecord(lengthIndex);
    }

    public static DirectoryId readDirectoryId(Decoder input) {
        int outerEndIndex = input.beginRecord();
        DirectoryId id = new DirectoryId(input.readLong());
        input.endRecord(outerEndIndex);
        return id;
    }

    public static <T> void writeList(List<T> elements, BiConsumer<T, Encoder> elementWriter, Encoder output) {
        int elementCount = elements.size();
        output.writeNumber(elementCount);
        for (int index = 0; index < elementCount; index++) {
            elementWriter.accept(elements.get(index), output);
        }
    }

    @SuppressWarnings("unchecked") // The array has only results of elementReader.
    public static <T> List<T> readList(Function<Decoder, T> elementReader, Decoder input) {
        int elementCount = input.readLength();
        if (elementCount == 0) {
            return List.of();
        }
        Object[] elements = new Object[elementCount];
        for (int index = 0; index < elementCount; index++) {
            elements[index] = elementReader.apply(input);
        }
        return (List<T>) List.of(elements);
    }
}
