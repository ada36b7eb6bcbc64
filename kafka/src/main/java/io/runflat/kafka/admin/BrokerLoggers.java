package io.runflat.kafka.admin;

import io.runflat.common.audit.AuditEvent;
import io.runflat.common.audit.AuditLog;
import io.runflat.common.audit.Caller;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Change;
import io.runflat.control.protocol.AlterTopicConfigsRequest.Operation;
import io.runflat.kafka.config.LogLevels;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;

/**
 * The resource type {@code BROKER_LOGGER}. As in Kafka, a change applies to one broker and until its restart. Methods
 * reject a request with an {@code ApiException}.
 */
public record BrokerLoggers(int brokerId, LogLevels levels) {
    private static final List<String> LEVEL_NAMES = List.of("OFF", "FATAL", "ERROR", "WARN", "INFO", "DEBUG", "TRACE");

    List<DescribeConfigsResourceResult> describeLoggers(String resourceName) {
        checkBrokerId(resourceName);
        return levels.getLevels().entrySet().stream()
                .map(logger -> new DescribeConfigsResourceResult()
                        .setName(logger.getKey())
                        .setValue(logger.getValue())
                        .setConfigSource(ConfigSource.DYNAMIC_BROKER_LOGGER_CONFIG.id())
                        .setConfigType(ConfigType.STRING.id())
                        .setDocumentation(null))
                .toList();
    }

    /** Applies all changes or none. */
    void alterLoggers(String resourceName, List<Change> changes, boolean validateOnly, Caller caller) {
        checkBrokerId(resourceName);
        Set<String> loggerNames = levels.getLevels().keySet();
        Set<String> changedNames = new HashSet<>();
        for (Change change : changes) {
            if (!loggerNames.contains(change.name())) {
                throw new InvalidConfigurationException("Logger " + change.name()
                        + " does not exist; expected root, or a package or class below io.runflat");
            }
            if (!changedNames.add(change.name())) {
                throw new InvalidRequestException("Logger " + change.name() + " is changed twice");
            }
            checkOperation(change);
        }
        if (!validateOnly) {
            changes.forEach(change -> applyChange(change, caller));
        }
    }

    private void applyChange(Change change, Caller caller) {
        String oldLevel = levels.getLevels().get(change.name());
        levels.setLevel(change.name(), change.operation() == Operation.SET ? change.value() : null);
        AuditLog.recordChange(new AuditEvent("change", caller)
                .addField("api", "IncrementalAlterConfigs")
                .addField("outcome", "accepted")
                .addField("resourceType", "logger")
                .addField("resource", change.name())
                .addField("old", oldLevel)
                .addField("new", levels.getLevels().get(change.name())));
    }

    private static void checkOperation(Change change) {
        if (change.operation() == Operation.SET) {
            if (change.value() == null || !LEVEL_NAMES.contains(change.value())) {
                throw new InvalidConfigurationException(
                        "Invalid " + change.name() + "=" + change.value() + ": expected one of " + LEVEL_NAMES);
            }
        } else if (change.operation() != Operation.DELETE) {
            throw new InvalidRequestException("The level of " + change.name() + " can only be set or deleted");
        } else if (change.name().equals(LogLevels.ROOT_LOGGER)) {
            throw new InvalidRequestException("The level of the root logger cannot be deleted");
        }
    }

    private void checkBrokerId(String resourceName) {
        if (!resourceName.equals(Integer.toString(brokerId))) {
            throw new InvalidRequestException("Expected broker ID " + brokerId + " but got " + resourceName);
        }
    }
}
