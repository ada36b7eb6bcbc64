package io.runflat.groups.model;

import io.runflat.common.WireTag;

/** The protocol of a group's members, or of its last ones. */
public enum GroupType {
    @WireTag(0)
    CLASSIC,
    @WireTag(1)
    CONSUMER
}
