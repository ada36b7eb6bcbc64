package io.runflat.metadata.security;

import io.runflat.common.WireTag;
import io.runflat.common.codec.EnumTags;

/** In the order of Kafka's codes, which start at 1. */
public enum ScramMechanism {
    @WireTag(0)
    SHA_256(256),
    @WireTag(1)
    SHA_512(512);

    private static final EnumTags<ScramMechanism> TAGS = new EnumTags<>(ScramMechanism.class);
    private final int digestBitCount;

    ScramMechanism(int digestBitCount) {
        this.digestBitCount = digestBitCount;
    }

    public int getDigestBitCount() {
        return digestBitCount;
    }

    public byte getCode() {
        return (byte) (TAGS.getTag(this) + 1);
    }

    public String getSaslName() {
        return "SCRAM-SHA-" + digestBitCount;
    }
}
