package io.runflat.kafka;

import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.TopicInfo;
import java.nio.ByteBuffer;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;

/** Builds a request for any API and version from its schema, with one element in each array. */
record SchemaRequests(ApiKeys key, TopicInfo topic) {
    /** A valid value for all of the ACL enumerations, and the resource type of a topic. */
    private static final byte TOPIC_CODE = 2;

    private static final byte LITERAL_CODE = 3;

    /** Every string, including a group ID, is the name of {@code topic}. */
    static ApiMessage createRequest(ApiKeys key, short version, TopicInfo topic) {
        Struct struct =
                new SchemaRequests(key, topic).createStruct(key.messageType.requestSchemas()[version]);
        ByteBuffer bytes = ByteBuffer.allocate(struct.sizeOf());
        struct.writeTo(bytes);
        ApiMessage request = key.messageType.newRequest();
        request.read(new ByteBufferAccessor(bytes.flip()), version);
        return request;
    }

    private Struct createStruct(Schema schema) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            struct.set(field, createValue(field.def.name, field.def.type));
        }
        return struct;
    }

    private Object createValue(String name, Type type) {
        if (type.isArray()) {
            return new Object[] {createValue(name, type.arrayElementType().orElseThrow())};
        }
        return switch (type) {
            case Schema schema -> createStruct(schema);
            case TaggedFields _ -> new TreeMap<>();
            default -> createScalar(name, type);
        };
    }

    private Object createScalar(String name, Type type) {
        String typeName = type.toString().replaceAll("COMPACT_|NULLABLE_", "");
        return switch (typeName) {
            case "STRING" -> name.equals("transactional_id") && type.isNullable() ? null : topic.name();
            // DeleteTopics takes either a name or an ID.
            case "UUID" -> key == ApiKeys.DELETE_TOPICS ? Uuid.ZERO_UUID : TopicReference.convertToUuid(topic.id());
            case "BOOLEAN" -> false;
            case "INT8" -> createCode(name);
            case "INT16" -> (short) 1;
            case "UINT16" -> 1;
            case "INT32" -> 0;
            case "INT64" -> 0L;
            case "FLOAT64" -> 1.0;
            case "BYTES" -> ByteBuffer.allocate(0);
            case "RECORDS" -> TestBatches.wrapBatch(TestBatches.createBatch(10));
            default -> throw new AssertionError(name + " has the type " + typeName);
        };
    }

    private static byte createCode(String name) {
        if (name.contains("pattern_type")) {
            return LITERAL_CODE;
        }
        return name.matches("resource_type.*|operation|permission_type") ? TOPIC_CODE : 0;
    }
}
