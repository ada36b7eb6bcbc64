package io.runflat.metadata.security;

import java.util.Arrays;

/** Kafka's operations in the order of their codes. The ordinal is the wire code of the metadata log. */
public enum AclOperation {
    ALL,
    READ,
    WRITE,
    CREATE,
    DELETE,
    ALTER,
    DESCRIBE,
    CLUSTER_ACTION,
    DESCRIBE_CONFIGS,
    ALTER_CONFIGS,
    IDEMPOTENT_WRITE,
    CREATE_TOKENS,
    DESCRIBE_TOKENS,
    TWO_PHASE_COMMIT;

    private static final int FIRST_CODE = 2;

    /** The code in the Kafka protocol. */
    public byte getCode() {
        return (byte) (FIRST_CODE + ordinal());
    }

    /** The operation in a set that is encoded as Kafka's authorized operations are. */
    public int getBit() {
        return 1 << getCode();
    }

    public static int encodeSet(AclOperation... operations) {
        return Arrays.stream(operations).mapToInt(AclOperation::getBit).sum();
    }

    /** The set that an ACL with this operation denies. */
    int getDeniedSet() {
        return this == ALL ? ~0 : getBit();
    }

    /** The set that an ACL with this operation allows, including the implied operations. */
    int getAllowedSet() {
        return switch (this) {
            case READ, WRITE, DELETE, ALTER -> getBit() | DESCRIBE.getBit();
            case ALTER_CONFIGS -> getBit() | DESCRIBE_CONFIGS.getBit();
            default -> getDeniedSet();
        };
    }
}
