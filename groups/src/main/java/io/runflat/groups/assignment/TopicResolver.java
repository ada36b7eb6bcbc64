package io.runflat.groups.assignment;

import io.runflat.common.TopicId;
import io.runflat.groups.model.Subscription;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.AclSet;
import io.runflat.metadata.security.ResourceType;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the existing topics of a subscription. */
public final class TopicResolver {
    private TopicResolver() {}

    /** Returns the partition count of each topic. */
    public static SortedMap<TopicId, Integer> resolveTopics(Subscription subscription, ClusterImage image) {
        Stream<TopicInfo> namedTopics = subscription.topicNames().stream()
                .map(name -> image.topicsByName().get(name))
                .filter(Objects::nonNull);
        SortedMap<TopicId, Integer> partitionCounts = new TreeMap<>();
        Stream.concat(namedTopics, matchTopics(subscription, image))
                .forEach(topic ->
                        partitionCounts.put(topic.id(), topic.partitions().size()));
        return partitionCounts;
    }

    private static Stream<TopicInfo> matchTopics(Subscription subscription, ClusterImage image) {
        if (subscription.pattern().isEmpty()) {
            return Stream.empty();
        }
        Predicate<String> filter = TopicPatterns.compileFilter(subscription.pattern());
        return image.topicsByName().values().stream()
                .filter(topic -> !topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME)
                        && filter.test(topic.name())
                        && mayDescribe(subscription.subject(), image.security().acls(), topic.name()));
    }

    private static boolean mayDescribe(Subscription.@Nullable Subject subject, AclSet acls, String topicName) {
        return subject == null
                || (acls.computeAllowedOperations(
                                        subject.principal(),
                                        subject.host(),
                                        ResourceType.TOPIC,
                                        topicName,
                                        subject.allowIfNoAcl())
                                & AclOperation.DESCRIBE.getBit())
                        != 0;
    }
}
