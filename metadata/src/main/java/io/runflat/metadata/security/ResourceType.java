package io.runflat.metadata.security;

/** Kafka's resource types in the order of their codes. ACLs for the last three are stored but protect nothing. */
public enum ResourceType {
    TOPIC,
    GROUP,
    CLUSTER,
    TRANSACTIONAL_ID,
    DELEGATION_TOKEN,
    USER;

    private static final int FIRST_CODE = 2;

    /** The code in the Kafka protocol. */
    public byte getCode() {
        return (byte) (FIRST_CODE + ordinal());
    }
}
