package io.runflat.groups.membership;

import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.LogEntry.StoredMember;
import io.runflat.groups.model.ConsumerProtocol;
import io.runflat.groups.model.MemberProfile;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads topic names from the metadata of consumers. */
final class Subscriptions {
    private Subscriptions() {}

    /** Matches the topics that any member subscribes to, or every topic if some metadata is malformed. */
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

    /** Returns null if some metadata is malformed. */
    private static @Nullable Set<String> parseTopicNames(List<MemberProfile> profiles, String protocolName) {
        Set<String> topicNames = new HashSet<>();
        for (MemberProfile profile : profiles) {
            List<String> memberTopicNames = ConsumerProtocol.parseTopicNames(profile.getMetadata(protocolName));
            if (memberTopicNames == null) {
                return null;
            }
            topicNames.addAll(memberTopicNames);
        }
        return topicNames;
    }
}
