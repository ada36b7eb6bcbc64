package io.runflat.kafka.codec;

import io.runflat.common.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.CompactArrayOf;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * Counts equal keys within each array of a request body, by its schema and without building a table. The generated
 * decoders do not tell their reader where an array begins or which field is a key.
 */
final class KeyScanner {
    /** Each of their arrays of structures is a hash table, and different arrays may have the same keys. */
    private static final Set<ApiKeys> NESTED_TABLE_APIS =
            EnumSet.of(ApiKeys.CREATE_TOPICS, ApiKeys.ALTER_CONFIGS, ApiKeys.INCREMENTAL_ALTER_CONFIGS);

    private final ByteBufferAccessor input;
    private int elementCount;

    private KeyScanner(ByteBuffer body) {
        this.input = new ByteBufferAccessor(body.slice());
    }

    /**
     * Requires that the key of each structure in an array is its first string, or its first field if it has no string.
     */
    static void checkKeys(ApiKeys apiKey, short version, ByteBuffer body) {
        if (NESTED_TABLE_APIS.contains(apiKey)) {
            new KeyScanner(body).scanStructure(apiKey.messageType.requestSchemas()[version]);
        }
    }

    /** Returns the structure's key. */
    private @Nullable Object scanStructure(Schema schema) {
        Object key = null;
        for (BoundField field : schema.fields()) {
            Type type = field.def.type;
            if (type instanceof TaggedFields) {
                skipTaggedFields();
            } else if (type.isArray()) {
                scanArray(type);
            } else {
                Object value = type.read(input.buffer());
                if (key == null || (value instanceof String && !(key instanceof String))) {
                    key = value;
                }
            }
        }
        return key;
    }

    private void scanArray(Type arrayType) {
        int length = arrayType instanceof CompactArrayOf ? input.readUnsignedVarint() - 1 : input.readInt();
        if (length > RequestReader.MAX_ARRAY_LENGTH) {
            throw new MalformedDataException("array length " + length + " exceeds " + RequestReader.MAX_ARRAY_LENGTH);
        }
        Type elementType = arrayType.arrayElementType().orElseThrow();
        Map<Integer, Integer> countsByHash = new HashMap<>();
        for (int index = 0; index < length; index++) {
            countElement();
            if (elementType instanceof Schema schema) {
                CollisionGuard.countHash(countsByHash, Objects.hashCode(scanStructure(schema)));
            } else {
                elementType.read(input.buffer());
            }
        }
    }

    private void skipTaggedFields() {
        for (int remainingCount = input.readUnsignedVarint(); remainingCount > 0; remainingCount--) {
            countElement();
            RequestReader.skipTaggedField(input.buffer(), input.readUnsignedVarint(), input.readUnsignedVarint());
        }
    }

    private void countElement() {
        if (++elementCount > RequestReader.MAX_FIELD_COUNT) {
            throw new MalformedDataException("request has more than " + RequestReader.MAX_FIELD_COUNT + " fields");
        }
    }
}
