package io.runflat.metadata.security;

import io.runflat.common.WireTag;
import io.runflat.common.codec.EnumTags;

/** Kafka's resource types in the order of their codes. ACLs for the last two are stored but protect nothing. */
public enum ResourceType {
    @WireTag(0)
    TOPIC,
    @WireTag(1)
    GROUP,
    @WireTag(2)
    CLUSTER,
    @WireTag(3)
    TRANSACTIONAL_ID,
    @WireTag(4)
    DELEGATION_TOKEN,
    @WireTag(5)
    USER;

    private static final EnumTags<ResourceType> TAGS = new EnumTags<>(ResourceType.class);
    private static final int FIRST_CODE = 2;

    /** The code in the Kafka protocol. */
    public byte getCode() {
        return (byte) (FIRST_CODE + TAGS.getTag(this));
    }
}
