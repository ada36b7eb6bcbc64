package io.runflat.groups.membership;

import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.LogEntry.StoredMember;
import io.runflat.groups.model.ConsumerProtocol;
import io.runflat.groups.model.MemberProfile;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads topic names from the metadata of consumers. */
final class Subscriptions {
    /** Of the distinct lists of one group. Beyond it, the group counts as subscribed to every topic. */
    private static final int MAX_PARSED_NAME_COUNT = 100_000;

    private Subscriptions() {}

    /** Matches the topics that any member subscribes to, or every topic if they are unknown. */
    static Predicate<String> parseTopicFilter(Collection<Member> members, String protocolName) {
        Set<String> topicNames =
                parseTopicNames(members.stream().map(Member::getProfile).toList(), protocolName);
        return topicNames == null ? _ -> true : topicNames::contains;
    }

    /** Returns whether {@code members} subscribe to every topic that the members of {@code previous} did. */
    static boolean includesTopicsOf(Collection<Member> members, String protocolName, Membership previous) {
        Set<String> previousNames = parseTopicNames(
                previous.members().stream().map(StoredMember::profile).toList(), previous.protocolName());
        return previousNames != null && previousNames.stream().allMatch(parseTopicFilter(members, protocolName));
    }

    /** Returns false only if both lists of names are known, and differ. */
    static boolean haveSameTopics(MemberProfile first, MemberProfile second, String protocolName) {
        Set<String> firstNames = parseTopicNames(List.of(first), protocolName);
        Set<String> secondNames = parseTopicNames(List.of(second), protocolName);
        return firstNames == null || secondNames == null || firstNames.equals(secondNames);
    }

    /** Returns null if some metadata is malformed, or there are too many names. */
    private static @Nullable Set<String> parseTopicNames(List<MemberProfile> profiles, String protocolName) {
        Set<String> topicNames = new HashSet<>();
        Set<ByteBuffer> parsedLists = new HashSet<>();
        int parsedCount = 0;
        for (MemberProfile profile : profiles) {
            ByteBuffer topicList = ConsumerProtocol.findTopicList(profile.getMetadata(protocolName));
            if (topicList == null || parsedCount > MAX_PARSED_NAME_COUNT) {
                return null;
            }
            if (parsedLists.add(topicList)) {
                parsedCount += Math.max(topicList.getInt(0), 0);
                topicNames.addAll(ConsumerProtocol.parseTopicList(topicList));
            }
        }
        return topicNames;
    }
}
