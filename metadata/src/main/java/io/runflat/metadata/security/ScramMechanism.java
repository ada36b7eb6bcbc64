package io.runflat.metadata.security;

/** In the order of Kafka's codes, which start at 1. */
public enum ScramMechanism {
    SHA_256(256),
    SHA_512(512);

    private final int digestBitCount;

    ScramMechanism(int digestBitCount) {
        this.digestBitCount = digestBitCount;
    }

    public int getDigestBitCount() {
        return digestBitCount;
    }

    public byte getCode() {
        return (byte) (ordinal() + 1);
    }

    public String getSaslName() {
        return "SCRAM-SHA-" + digestBitCount;
    }
}
