package io.runflat.kafka;

import java.nio.ByteBuffer;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;

/** Builds a request body for any API from Kafka's schema. Each array has one element, and each name is the topic's. */
public record SampleRequests(String topicName, Uuid topicId) {
    public byte[] createBody(ApiKeys key, short version) {
        Struct body = createStruct(key.messageType.requestSchemas()[version]);
        ByteBuffer buffer = ByteBuffer.allocate(body.sizeOf());
        body.writeTo(buffer);
        return buffer.array();
    }

    private Struct createStruct(Schema schema) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            struct.set(field, createValue(field.def.type, field.def.name));
        }
        return struct;
    }

    private Object createValue(Type type, String fieldName) {
        if (type.isArray()) {
            return new Object[] {createValue(type.arrayElementType().orElseThrow(), fieldName)};
        }
        if (type instanceof Schema schema) {
            return createStruct(schema);
        }
        if (type instanceof TaggedFields) {
            return new TreeMap<Integer, Object>();
        }
        return switch (type.toString().replace("COMPACT_", "").replace("NULLABLE_", "")) {
            case "BOOLEAN" -> false;
            case "INT8" -> (byte) (fieldName.equals("resource_type") ? 2 : 0);
            case "INT16" -> (short) 1;
            case "UINT16" -> 1;
            case "INT32" -> createInteger(fieldName);
            case "INT64" -> 0L;
            case "FLOAT64" -> 0.0;
            case "UUID" -> topicId;
            case "STRING" -> createString(type, fieldName);
            case "BYTES" -> ByteBuffer.allocate(4);
            case "RECORDS" -> TestBatches.wrapBatch(TestBatches.createBatch(4));
            default -> throw new IllegalArgumentException("Field " + fieldName + " has the unknown type " + type);
        };
    }

    private static int createInteger(String fieldName) {
        if (fieldName.endsWith("timeout_ms") || fieldName.endsWith("bytes")) {
            return 10_000;
        }
        return fieldName.equals("replica_id") || fieldName.contains("leader_epoch") || fieldName.contains("generation")
                ? -1
                : 0;
    }

    private String createString(Type type, String fieldName) {
        if (type.isNullable() && (fieldName.equals("transactional_id") || fieldName.equals("group_instance_id"))) {
            return null;
        }
        return fieldName.equals("member_id") ? "" : topicName;
    }
}
