package io.runflat.groups.assignment;

import io.runflat.groups.model.Subscription;
import io.runflat.metadata.TopicInfo;
import java.util.BitSet;
import java.util.function.Predicate;

/** The topics of a {@link TopicIndex} that one subscription's pattern matches. Owned by the assignor's thread. */
final class PatternMatches {
    private final Subscription subscription;
    private BitSet topicNumbers = new BitSet(0);
    private int testedCount;
    private long aclChangeCount;
    private long renumberingCount;

    PatternMatches(Subscription subscription) {
        this.subscription = subscription;
    }

    /** Tests the topics that are new since the last call. {@code matcher} applies the subscription's pattern. */
    void matchTopics(Steps steps, TopicIndex index, Predicate<String> matcher) {
        if (renumberingCount != index.getRenumberingCount()
                || (subscription.subject() != null && aclChangeCount != index.getAclChangeCount())) {
            removeMatches();
        }
        renumberingCount = index.getRenumberingCount();
        aclChangeCount = index.getAclChangeCount();
        int endNumber = index.getNumberCount();
        steps.addLoop(() -> testedCount < endNumber, () -> {
            TopicInfo topic = index.findTopic(testedCount);
            if (topic != null && subscription.mayMatch(topic.name(), index.getImage()) && matcher.test(topic.name())) {
                topicNumbers.set(testedCount);
            }
            testedCount++;
        });
    }

    BitSet getTopicNumbers() {
        return topicNumbers;
    }

    void removeMatches() {
        topicNumbers = new BitSet(0);
        testedCount = 0;
    }
}
