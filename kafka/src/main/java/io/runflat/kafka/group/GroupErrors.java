package io.runflat.kafka.group;

import io.runflat.groups.model.GroupError;
import org.apache.kafka.common.protocol.Errors;

final class GroupErrors {
    private GroupErrors() {}

    static short toErrorCode(GroupError error) {
        return Errors.valueOf(error.name()).code();
    }
}
