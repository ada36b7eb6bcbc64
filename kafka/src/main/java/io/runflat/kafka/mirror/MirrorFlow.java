package io.runflat.kafka.mirror;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One direction of a MirrorMaker file, with MirrorMaker 4.4's rules for names. */
public record MirrorFlow(Map<String, String> entries, String sourceAlias, String targetAlias) {
    private static final List<String> SHARED_CLIENT_PREFIXES =
            List.of("security.", "ssl.", "sasl.", "config.providers");

    /** @throws IllegalArgumentException with a message for the user if the file has no such flow */
    public MirrorFlow {
        for (String alias : List.of(sourceAlias, targetAlias)) {
            if (!entries.containsKey(alias + ".bootstrap.servers")) {
                throw new IllegalArgumentException(alias + ".bootstrap.servers is not set");
            }
        }
        String enabledKey = sourceAlias + "->" + targetAlias + ".enabled";
        if (!Boolean.parseBoolean(entries.get(enabledKey))) {
            throw new IllegalArgumentException(enabledKey + " is not true");
        }
    }

    /** Returns the missing entries without which a position does not prove that each committed record has one copy. */
    List<String> findMissingEntries() {
        return Stream.of(
                        Map.entry(sourceAlias + ".consumer.isolation.level", "read_committed"),
                        Map.entry(targetAlias + ".exactly.once.source.support", "enabled"))
                .filter(entry -> !entry.getValue().equals(entries.get(entry.getKey())))
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .toList();
    }

    /** @param clientType {@code admin} or {@code consumer} */
    Map<String, Object> createClientSettings(String alias, String clientType) {
        Map<String, Object> settings = new HashMap<>();
        entries.forEach((key, value) -> {
            if (SHARED_CLIENT_PREFIXES.stream().anyMatch(key::startsWith)) {
                settings.put(key, value);
            }
        });
        for (String prefix : List.of(alias + ".", alias + "." + clientType + ".")) {
            entries.forEach((key, value) -> {
                if (key.startsWith(prefix)) {
                    settings.put(key.substring(prefix.length()), value);
                }
            });
        }
        return settings;
    }

    /** The target's topic in which MirrorMaker stores its positions in the source. */
    String getPositionTopic() {
        return "mm2-offsets." + sourceAlias + ".internal";
    }

    /** False for MirrorMaker's own topics, and for copies of the target's topics. The file's filters do not count. */
    boolean needsCopy(String topic) {
        return !topic.matches("mm2-.*\\.internal|.*\\.checkpoints\\.internal")
                && (keepsNames() || !topic.startsWith(targetAlias + "."));
    }

    /** IdentityReplicationPolicy takes every name that ends in {@code heartbeats} for one of MirrorMaker's own. */
    String getCopyName(String topic) {
        return keepsNames() && !topic.endsWith("heartbeats") ? topic : sourceAlias + "." + topic;
    }

    boolean keepsNames() {
        return entries.getOrDefault("replication.policy.class", "").endsWith(".IdentityReplicationPolicy");
    }

    /** Omits the entries, which can hold passwords. */
    @Override
    public String toString() {
        return sourceAlias + "->" + targetAlias;
    }
}
