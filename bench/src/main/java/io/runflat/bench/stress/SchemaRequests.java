package io.runflat.bench.stress;

import io.runflat.local.CommandException;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Builds a request from its schema. The arrays at one depth are long and have distinct elements; the others have one.
 */
record SchemaRequests(int longArrayDepth, int longArrayLength) {
    static final String NAME_PREFIX = "stress-name-";

    private static final int MAX_DEPTH = 2;

    /** A valid value for the ACL enumerations, and the resource type of a topic. */
    private static final byte TOPIC_CODE = 2;

    /** Returns requests for the newest version of each API that the cluster advertises, so it covers new APIs too. */
    static List<byte[]> encodeRequests(LocalCluster cluster, int arrayLength) {
        List<byte[]> frames = new ArrayList<>();
        for (ApiVersionsResponseData.ApiVersion api : fetchApis(cluster).apiKeys()) {
            ApiKeys key = ApiKeys.forId(api.apiKey());
            for (int depth = 0; depth < MAX_DEPTH; depth++) {
                Struct struct = new SchemaRequests(depth, arrayLength)
                        .createStruct(key.messageType.requestSchemas()[api.maxVersion()], 0, 0);
                ByteBuffer body = ByteBuffer.allocate(struct.sizeOf());
                struct.writeTo(body);
                frames.add(RawConnection.encodeFrame(key, api.maxVersion(), body.flip()));
            }
        }
        return frames;
    }

    private static ApiVersionsResponseData fetchApis(LocalCluster cluster) {
        Node broker = cluster.getNode(cluster.getBrokerIds().getFirst());
        try (RawConnection connection = new RawConnection(broker, new LongAdder())) {
            connection.connectSocket();
            ByteBuffer response =
                    connection.exchangeFrames(RawConnection.encodeRequest(new ApiVersionsRequestData(), 0));
            return new ApiVersionsResponseData(new ByteBufferAccessor(response), (short) 0);
        } catch (IOException e) {
            throw new CommandException("Cannot list the APIs of " + broker.getName(), e);
        }
    }

    private Struct createStruct(Schema schema, int depth, int index) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            struct.set(field, createValue(field.def.name, field.def.type, depth, index));
        }
        return struct;
    }

    private @Nullable Object createValue(String name, Type type, int depth, int index) {
        if (type.isArray()) {
            Type elementType = type.arrayElementType().orElseThrow();
            return IntStream.range(0, depth == longArrayDepth ? longArrayLength : 1)
                    .mapToObj(elementIndex -> createValue(name, elementType, depth + 1, elementIndex))
                    .toArray();
        }
        return switch (type) {
            case Schema schema -> createStruct(schema, depth, index);
            case TaggedFields _ -> new TreeMap<>();
            default -> createScalar(name, type, index);
        };
    }

    private static @Nullable Object createScalar(String name, Type type, int index) {
        String typeName = type.toString().replace("COMPACT_", "").replace("NULLABLE_", "");
        return switch (typeName) {
            case "STRING" ->
                type.isNullable() && (name.equals("transactional_id") || name.equals("cluster_id"))
                        ? null
                        : name.equals("member_id") ? "" : NAME_PREFIX + index;
            case "UUID" -> Uuid.ZERO_UUID;
            case "BOOLEAN" -> name.equals("validate_only");
            case "INT8" ->
                name.startsWith("resource_type") || name.equals("operation") || name.equals("permission_type")
                        ? TOPIC_CODE
                        : (byte) 0;
            case "INT16" -> (short) 1;
            case "UINT16" -> 1;
            case "INT32" ->
                name.endsWith("timeout_ms")
                        ? 6_000
                        : name.startsWith("generation") || name.endsWith("leader_epoch") ? -1 : index;
            case "INT64" -> 0L;
            case "FLOAT64" -> 1.0;
            case "BYTES" -> ByteBuffer.allocate(0);
            case "RECORDS" -> MemoryRecords.EMPTY;
            default -> throw new CommandException("The field " + name + " has the unsupported type " + typeName);
        };
    }
}
