package io.runflat.kafka.group;

import io.runflat.coordinator.CoordinatorError;
import org.apache.kafka.common.protocol.Errors;

public final class GroupErrors {
    private GroupErrors() {}

    public static short toErrorCode(CoordinatorError error) {
        return Errors.valueOf(error.name()).code();
    }
}
