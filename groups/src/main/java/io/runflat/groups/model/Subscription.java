package io.runflat.groups.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The topics that a member of the consumer group protocol wants to read. This type is part of the stored format.
 *
 * @param topicNames sorted and distinct
 * @param pattern a regular expression for further names, or empty
 * @param subject whose ACLs filter the matches of {@code pattern}; null without a pattern, or if all topics are allowed
 */
public record Subscription(
        List<String> topicNames, String pattern, @Nullable Subject subject) {
    public static final Subscription NONE = new Subscription(List.of(), "", null);

    public record Subject(String principal, String host, boolean allowIfNoAcl) {}
}
