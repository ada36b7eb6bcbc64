package io.runflat.controller.admin;

import static io.runflat.control.protocol.ControllerError.INVALID_CONFIG;

import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.AlterGroupConfigsRequest;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.GroupSetting;
import io.runflat.metadata.MetadataRecord;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Changes the settings of groups, which need not exist. */
public final class GroupConfigControl {
    /** Together, these limits keep the settings below 2 MiB of heap. */
    private static final int MAX_GROUP_COUNT = 1_000;

    private static final int MAX_GROUP_ID_LENGTH = 255;

    private final MetadataWriter writer;

    public GroupConfigControl(MetadataWriter writer) {
        this.writer = writer;
    }

    public Outcome.Response alterConfigs(AlterGroupConfigsRequest request) {
        return RejectionException.collectOutcomes(request.groups(), alteration -> {
            BrokerOverrides overrides = writer.getState().getBrokerOverrides();
            Map<String, String> current = overrides.getGroupValues(alteration.groupId());
            SortedMap<String, String> values = new TreeMap<>(alteration.replaceAll() ? Map.of() : current);
            alteration.changes().forEach(change -> applyChange(change, values));
            if (alteration.groupId().isEmpty() || alteration.groupId().length() > MAX_GROUP_ID_LENGTH) {
                throw new RejectionException(
                        INVALID_CONFIG,
                        "A group with settings needs an ID of 1 to " + MAX_GROUP_ID_LENGTH + " characters");
            }
            if (current.isEmpty()
                    && !values.isEmpty()
                    && overrides.valuesByGroup().size() >= MAX_GROUP_COUNT) {
                throw new RejectionException(
                        ControllerError.POLICY_VIOLATION, "At most " + MAX_GROUP_COUNT + " groups can have settings");
            }
            if (request.validateOnly()) {
                return;
            }
            writer.advanceVersion();
            if (!values.equals(current)) {
                writer.writeRecord(new MetadataRecord.GroupConfig(
                        alteration.groupId(), Collections.unmodifiableSortedMap(values)));
            }
        });
    }

    private static void applyChange(Change change, Map<String, String> values) {
        String value = change.value();
        if (change.operation() == Operation.DELETE) {
            values.remove(change.name());
        } else if (change.operation() != Operation.SET || value == null) {
            throw new RejectionException(INVALID_CONFIG, change.name() + " can only be set to a value or deleted");
        } else {
            try {
                values.put(
                        change.name(),
                        Integer.toString(GroupSetting.getByName(change.name()).parseValue(value)));
            } catch (IllegalArgumentException exception) {
                throw new RejectionException(INVALID_CONFIG, String.valueOf(exception.getMessage()));
            }
        }
    }
}
