package io.runflat.controller;

import io.runflat.control.protocol.AlterBrokerConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The request that last assigned each topic and broker setting in this term. An alteration that was already waiting
 * then is ordered immediately before that assignment, so it succeeds without a write (the Thomas write rule). That is
 * correct whether or not its client has timed out.
 */
final class SettingWrites {
    private static final int MAX_KEY_COUNT = 1 << 14;

    /** No setting has a longer name, but a request may delete any name. */
    private static final int MAX_NAME_LENGTH = 128;

    /** {@code resourceId} is a topic ID or a broker ID. A null {@code name} stands for all of its settings. */
    private record Key(Object resourceId, @Nullable String name) {}

    private record Alteration(Object resourceId, List<Change> changes, boolean replaceAll) {}

    private final LinkedHashMap<Key, RequestStamp> assignments = new LinkedHashMap<>();

    /**
     * Returns whether {@code request} alters settings, and requests that certainly started after it have assigned all
     * of them.
     */
    boolean isOverwritten(ControllerRequest<?> request, RequestStamp stamp) {
        List<Alteration> alterations = listAlterations(request);
        return !alterations.isEmpty()
                && alterations.stream().allMatch(alteration -> hasNewerAssignments(alteration, stamp));
    }

    /** Records the successful alterations of {@code request}, and returns {@code response}. */
    Outcome.Response recordWrites(ControllerRequest<?> request, RequestStamp stamp, Outcome.Response response) {
        List<Alteration> alterations = listAlterations(request);
        List<Alteration> applied = new ArrayList<>();
        for (int index = 0; index < alterations.size(); index++) {
            if (response.outcomes().get(index).error() == ControllerError.NONE) {
                applied.add(alterations.get(index));
            }
        }
        removeOverwrittenAssignments(applied, stamp);
        applied.stream().flatMap(SettingWrites::listAssignedKeys).forEach(key -> assignments.putLast(key, stamp));
        while (assignments.size() > MAX_KEY_COUNT) {
            assignments.pollFirstEntry();
        }
        return response;
    }

    /**
     * Removes the newer assignments whose result {@code applied} has changed. The next request of the same connection
     * must follow {@code applied}, so it cannot be ordered before them.
     */
    private void removeOverwrittenAssignments(List<Alteration> applied, RequestStamp stamp) {
        Set<Object> replacedResourceIds = new HashSet<>();
        Set<Key> changedKeys = new HashSet<>();
        for (Alteration alteration : applied) {
            if (alteration.replaceAll()) {
                replacedResourceIds.add(alteration.resourceId());
            }
            for (Change change : alteration.changes()) {
                changedKeys.add(new Key(alteration.resourceId(), change.name()));
                changedKeys.add(new Key(alteration.resourceId(), null));
            }
        }
        assignments
                .entrySet()
                .removeIf(entry -> entry.getValue().isCertainlyNewerThan(stamp)
                        && (changedKeys.contains(entry.getKey())
                                || replacedResourceIds.contains(entry.getKey().resourceId())));
    }

    private boolean hasNewerAssignments(Alteration alteration, RequestStamp stamp) {
        Object resourceId = alteration.resourceId();
        return hasNewerAssignment(new Key(resourceId, null), stamp)
                || (!alteration.replaceAll()
                        && !alteration.changes().isEmpty()
                        && alteration.changes().stream()
                                .allMatch(change -> hasNewerAssignment(new Key(resourceId, change.name()), stamp)));
    }

    private boolean hasNewerAssignment(Key key, RequestStamp stamp) {
        RequestStamp assignment = assignments.get(key);
        return assignment != null && assignment.isCertainlyNewerThan(stamp);
    }

    /** {@code APPEND} and {@code SUBTRACT} depend on the previous value, so they hide no earlier change. */
    private static Stream<Key> listAssignedKeys(Alteration alteration) {
        if (alteration.replaceAll()) {
            return Stream.of(new Key(alteration.resourceId(), null));
        }
        return alteration.changes().stream()
                .filter(change -> change.operation() == Operation.SET || change.operation() == Operation.DELETE)
                .filter(change -> change.name().length() <= MAX_NAME_LENGTH)
                .map(change -> new Key(alteration.resourceId(), change.name()));
    }

    private static List<Alteration> listAlterations(ControllerRequest<?> request) {
        return switch (request) {
            case AlterTopicConfigsRequest(var topics, boolean validateOnly)
            when !validateOnly ->
                topics.stream()
                        .map(topic -> new Alteration(topic.topicId(), topic.changes(), topic.replaceAll()))
                        .toList();
            case AlterBrokerConfigsRequest(var brokers, boolean validateOnly)
            when !validateOnly ->
                brokers.stream()
                        .map(broker -> new Alteration(broker.brokerId(), broker.changes(), broker.replaceAll()))
                        .toList();
            default -> List.of();
        };
    }
}
