package io.runflat.groups.membership;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Reads topic names from the metadata of consumers. Every version starts with a version number and the topic array. */
final class Subscriptions {
    private Subscriptions() {}

    /** Matches the topics that any member subscribes to, or every topic if some metadata is malformed. */
    static Predicate<String> parseTopicFilter(Collection<Member> members, String protocolName) {
        Set<String> topicNames = new HashSet<>();
        try {
            for (Member member : members) {
                ByteBuffer metadata = ByteBuffer.wrap(member.getMetadata(protocolName));
                metadata.getShort();
                for (int remaining = metadata.getInt(); remaining > 0; remaining--) {
                    byte[] name = new byte[Short.toUnsignedInt(metadata.getShort())];
                    metadata.get(name);
                    topicNames.add(new String(name, StandardCharsets.UTF_8));
                }
            }
        } catch (BufferUnderflowException _) {
            return _ -> true;
        }
        return topicNames::contains;
    }
}
