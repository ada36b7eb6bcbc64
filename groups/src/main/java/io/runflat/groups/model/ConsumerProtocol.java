package io.runflat.groups.model;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions and assignments that classic consumers exchange through their coordinator. A later version only
 * appends fields. Each parser returns null for malformed bytes and for a list of more than
 * {@link Subscription#MAX_TOPIC_COUNT} topics, and omits partitions that do not exist.
 */
public final class ConsumerProtocol {
    private static final int FIRST_VERSION_WITH_OWNED_PARTITIONS = 1;

    /** {@code topicNames} is sorted and distinct. An eager member owns no partition when it joins. */
    public record ClassicSubscription(List<String> topicNames, Set<PartitionId> ownedPartitions) {}

    private ConsumerProtocol() {}

    /** Returns a view of the subscription's list of names, and decodes none of them. */
    public static @Nullable ByteBuffer findTopicList(byte[] subscription) {
        return parseBytes(subscription, input -> {
            input.getShort();
            for (int remainingCount = readTopicCount(input); remainingCount > 0; remainingCount--) {
                skipBytes(input, Short.toUnsignedInt(input.getShort()));
            }
            return input.slice(Short.BYTES, input.position() - Short.BYTES);
        });
    }

    /** Returns the sorted and distinct names of a result of {@link #findTopicList}. */
    public static List<String> parseTopicList(ByteBuffer topicList) {
        return readTopicNames(topicList.duplicate());
    }

    public static @Nullable ClassicSubscription parseSubscription(byte[] subscription, ClusterImage image) {
        return parseBytes(subscription, input -> {
            int version = input.getShort();
            List<String> topicNames = readTopicNames(input);
            if (version < FIRST_VERSION_WITH_OWNED_PARTITIONS) {
                return new ClassicSubscription(topicNames, Set.of());
            }
            skipBytes(input, Math.max(0, input.getInt()));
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
        } catch (BufferUnderflowException | MalformedDataException _) {
            return null;
        }
    }

    private static List<String> readTopicNames(ByteBuffer input) {
        Set<String> topicNames = new TreeSet<>();
        for (int remainingCount = readTopicCount(input); remainingCount > 0; remainingCount--) {
            topicNames.add(readString(input));
        }
        return List.copyOf(topicNames);
    }

    private static Set<PartitionId> readPartitions(ByteBuffer input, ClusterImage image) {
        SortedMap<TopicId, BitSet> indexesByTopic = new TreeMap<>();
        for (int topicCount = readTopicCount(input); topicCount > 0; topicCount--) {
            TopicInfo topic = image.topicsByName().get(readString(input));
            int partitionCount = topic == null ? 0 : topic.partitions().size();
            BitSet indexes =
                    topic == null ? new BitSet(0) : indexesByTopic.computeIfAbsent(topic.id(), _ -> new BitSet());
            for (int remainingCount = input.getInt(); remainingCount > 0; remainingCount--) {
                int index = input.getInt();
                if (index >= 0 && index < partitionCount) {
                    indexes.set(index);
                }
            }
        }
        PartitionSet.Builder builder = new PartitionSet.Builder(
                indexesByTopic.values().stream().mapToInt(BitSet::cardinality).sum());
        indexesByTopic.forEach(
                (topicId, indexes) -> indexes.stream().forEach(index -> builder.addPartition(topicId, index)));
        return builder.buildSet();
    }

    private static int readTopicCount(ByteBuffer input) {
        int topicCount = input.getInt();
        if (topicCount > Subscription.MAX_TOPIC_COUNT) {
            throw new MalformedDataException("topicCount=" + topicCount + " exceeds " + Subscription.MAX_TOPIC_COUNT);
        }
        return topicCount;
    }

    private static void skipBytes(ByteBuffer input, int byteCount) {
        if (byteCount > input.remaining()) {
            throw new BufferUnderflowException();
        }
        input.position(input.position() + byteCount);
    }

    private static String readString(ByteBuffer input) {
        byte[] text = new byte[Short.toUnsignedInt(input.getShort())];
        input.get(text);
        return new String(text, StandardCharsets.UTF_8);
    }
}
