package io.runflat.kafka.codec;

import io.runflat.common.MalformedDataException;
import io.runflat.kafka.memory.RequestHeap;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.CompactArrayOf;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * Computes what the hash tables of a request body would cost, by its schema and without building one. The generated
 * decoders do not tell their reader where a table begins, and cannot be interrupted while it grows.
 */
final class KeyScanner {
    /** Such a table is cheap whatever its keys. */
    private static final int MAX_SMALL_TABLE_LENGTH = 32;

    /** In the units of {@link HashTableCost}. */
    private static final long MAX_INLINE_COST = 200_000;

    private static final long MAX_WORKER_COST = 200_000_000;

    private final ByteBufferAccessor input;
    private final long maxHeapBytes;
    private final long maxCost;
    private long heapBytes;
    private long cost;

    private KeyScanner(ByteBuffer body, long maxHeapBytes, long maxCost) {
        this.input = new ByteBufferAccessor(body.slice());
        this.maxHeapBytes = maxHeapBytes;
        this.maxCost = maxCost;
    }

    /** @throws SizeLimitException if decoding would take too long, or more than {@code maxHeapBytes} */
    static void checkKeys(ApiKeys apiKey, short version, ByteBuffer body, long maxHeapBytes, boolean isInline) {
        StructureLayout layout = StructureLayout.findRequestLayout(apiKey, version);
        if (layout != null) {
            new KeyScanner(body, maxHeapBytes, isInline ? MAX_INLINE_COST : MAX_WORKER_COST).scanBody(layout.fields());
        }
    }

    /**
     * Ends at the last table, and skips a small one, so an ordinary Produce request is scanned only up to its topics.
     */
    private void scanBody(List<StructureLayout.Field> fields) {
        int lastIndex = fields.size() - 1;
        while (!fields.get(lastIndex).containsTable()) {
            lastIndex--;
        }
        for (int index = 0; index < lastIndex; index++) {
            scanField(fields.get(index), null);
        }
        StructureLayout.Field last = fields.get(lastIndex);
        int length = readLength(last.type());
        if (length > MAX_SMALL_TABLE_LENGTH || last.hasNestedTable()) {
            scanElements(last, length);
        }
    }

    /** Sets the field in {@code element}, if that is the element of a table. */
    private void scanField(StructureLayout.Field field, @Nullable Object element) {
        if (field.type() instanceof TaggedFields) {
            skipTaggedFields();
        } else if (field.type().isArray()) {
            scanElements(field, readLength(field.type()));
        } else {
            Object value = readValue(field.type());
            if (element != null) {
                field.setValue(element, value);
            }
        }
    }

    private int readLength(Type arrayType) {
        int length = arrayType instanceof CompactArrayOf ? input.readUnsignedVarint() - 1 : input.readInt();
        if (length > RequestReader.MAX_ARRAY_LENGTH) {
            throw new MalformedDataException("array length " + length + " exceeds " + RequestReader.MAX_ARRAY_LENGTH);
        }
        return length;
    }

    private void scanElements(StructureLayout.Field array, int length) {
        StructureLayout layout = array.elementLayout();
        boolean isHashed = array.isTable() && length > MAX_SMALL_TABLE_LENGTH;
        Map<Integer, Integer> countsByHash = new HashMap<>();
        IntArrayList hashes = new IntArrayList();
        for (int index = 0; index < length; index++) {
            addHeapBytes(RequestHeap.BYTES_PER_FIELD);
            if (layout == null) {
                readValue(array.type().arrayElementType().orElseThrow());
                continue;
            }
            Object element = isHashed ? layout.createElement() : null;
            for (StructureLayout.Field field : layout.fields()) {
                scanField(field, element);
            }
            if (element != null) {
                hashes.addInt(element.hashCode());
                CollisionGuard.countHash(countsByHash, element.hashCode());
            }
        }
        cost += isHashed ? HashTableCost.computeCost(hashes.toIntArray()) : 0;
        if (cost > maxCost) {
            throw new SizeLimitException("keys that collide in a hash table of " + length + " elements");
        }
    }

    private @Nullable Object readValue(Type type) {
        Object value = type.read(input.buffer());
        addHeapBytes(value instanceof String text ? text.length() : 0);
        return value;
    }

    private void skipTaggedFields() {
        for (int remainingCount = input.readUnsignedVarint(); remainingCount > 0; remainingCount--) {
            addHeapBytes(RequestHeap.BYTES_PER_FIELD);
            RequestReader.skipTaggedField(input.buffer(), input.readUnsignedVarint(), input.readUnsignedVarint());
        }
    }

    /** Never exceeds the estimate of {@link RequestReader}. */
    private void addHeapBytes(int byteCount) {
        heapBytes += byteCount;
        if (heapBytes > maxHeapBytes) {
            throw new SizeLimitException("an estimated heap above " + maxHeapBytes + " bytes");
        }
    }
}
