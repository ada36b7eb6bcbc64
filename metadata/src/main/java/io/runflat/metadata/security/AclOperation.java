package io.runflat.metadata.security;

import io.runflat.common.WireTag;
import io.runflat.common.codec.EnumTags;
import java.util.Arrays;

/** Kafka's operations in the order of their codes. */
public enum AclOperation {
    @WireTag(0)
    ALL,
    @WireTag(1)
    READ,
    @WireTag(2)
    WRITE,
    @WireTag(3)
    CREATE,
    @WireTag(4)
    DELETE,
    @WireTag(5)
    ALTER,
    @WireTag(6)
    DESCRIBE,
    @WireTag(7)
    CLUSTER_ACTION,
    @WireTag(8)
    DESCRIBE_CONFIGS,
    @WireTag(9)
    ALTER_CONFIGS,
    @WireTag(10)
    IDEMPOTENT_WRITE,
    @WireTag(11)
    CREATE_TOKENS,
    @WireTag(12)
    DESCRIBE_TOKENS,
    @WireTag(13)
    TWO_PHASE_COMMIT;

    private static final EnumTags<AclOperation> TAGS = new EnumTags<>(AclOperation.class);
    private static final int FIRST_CODE = 2;

    /** The code in the Kafka protocol. */
    public byte getCode() {
        return (byte) (FIRST_CODE + TAGS.getTag(this));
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
