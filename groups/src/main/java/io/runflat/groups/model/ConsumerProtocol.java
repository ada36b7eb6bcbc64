package io.runflat.groups.model;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions and assignments that classic consumers exchange through their coordinator. A later version only
 * appends fields. Each parser returns null for malformed bytes, and omits the partitions of topics that do not exist.
 */
public final class ConsumerProtocol {
    private static final int FIRST_VERSION_WITH_OWNED_PARTITIONS = 1;

    /** {@code topicNames} is sorted and distinct. An eager member owns no partition when it joins. */
    public record ClassicSubscription(List<String> topicNames, Set<PartitionId> ownedPartitions) {}

    private ConsumerProtocol() {}

    /** Ignores the rest of the subscription. */
    public static @Nullable List<String> parseTopicNames(byte[] subscription) {
        return parseBytes(subscription, input -> {
            input.getShort();
            return readTopicNames(input);
        });
    }

    public static @Nullable ClassicSubscription parseSubscription(byte[] subscription, ClusterImage image) {
        return parseBytes(subscription, input -> {
            int version = input.getShort();
            List<String> topicNames = readTopicNames(input);
            if (version < FIRST_VERSION_WITH_OWNED_PARTITIONS) {
                return new ClassicSubscription(topicNames, Set.of());
            }
            int userDataBytes = Math.max(0, input.getInt());
            if (userDataBytes > input.remaining()) {
                return null;
            }
            input.position(input.position() + userDataBytes);
            return new ClassicSubscription(topicNames, readPartitions(input, image));
        });
    }

    /** Also returns null if the assignment has user data, which only the client's own assignor can maintain. */
    public static @Nullable Set<PartitionId> parseAssignment(byte[] assignment, ClusterImage image) {
        if (assignment.length == 0) {
            return Set.of();
        }
        return parseBytes(assignment, input -> {
            input.getShort();
            Set<PartitionId> partitionIds = readPartitions(input, image);
            return input.getInt() > 0 ? null : partitionIds;
        });
    }

    public static byte[] encodeAssignment(Set<PartitionId> partitionIds, ClusterImage image) {
        SortedMap<String, List<Integer>> indexesByTopic = new TreeMap<>();
        for (PartitionId partitionId : partitionIds) {
            TopicInfo topic = image.topics().get(partitionId.topicId());
            if (topic != null) {
                indexesByTopic
                        .computeIfAbsent(topic.name(), _ -> new ArrayList<>())
                        .add(partitionId.index());
            }
        }
        ByteBuf output = Unpooled.buffer().writeShort(0).writeInt(indexesByTopic.size());
        indexesByTopic.forEach((topicName, indexes) -> {
            byte[] name = topicName.getBytes(StandardCharsets.UTF_8);
            output.writeShort(name.length).writeBytes(name).writeInt(indexes.size());
            indexes.forEach(output::writeInt);
        });
        return ByteBufUtil.getBytes(output.writeInt(-1));
    }

    private static <T> @Nullable T parseBytes(byte[] bytes, Function<ByteBuffer, @Nullable T> parser) {
        try {
            return parser.apply(ByteBuffer.wrap(bytes));
        } catch (BufferUnderflowException _) {
            return null;
        }
    }

    private static List<String> readTopicNames(ByteBuffer input) {
        Set<String> topicNames = new TreeSet<>();
        for (int remainingCount = input.getInt(); remainingCount > 0; remainingCount--) {
            topicNames.add(readString(input));
        }
        return List.copyOf(topicNames);
    }

    private static Set<PartitionId> readPartitions(ByteBuffer input, ClusterImage image) {
        Set<PartitionId> partitionIds = new TreeSet<>();
        for (int topicCount = input.getInt(); topicCount > 0; topicCount--) {
            TopicInfo topic = image.topicsByName().get(readString(input));
            for (int partitionCount = input.getInt(); partitionCount > 0; partitionCount--) {
                int index = input.getInt();
                if (topic != null && index >= 0) {
                    partitionIds.add(new PartitionId(topic.id(), index));
                }
            }
        }
        return partitionIds;
    }

    private static String readString(ByteBuffer input) {
        byte[] text = new byte[Short.toUnsignedInt(input.getShort())];
        input.get(text);
        return new String(text, StandardCharsets.UTF_8);
    }
}
