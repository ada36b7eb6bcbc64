package io.runflat.kafka.group;

import io.runflat.coordinator.CoordinatorError;
import org.apache.kafka.common.protocol.Errors;

final class GroupErrors {
    private GroupErrors() {}

    static short toErrorCode(CoordinatorError error) {
        return Errors.valueOf(error.name()).code();
    }
}
