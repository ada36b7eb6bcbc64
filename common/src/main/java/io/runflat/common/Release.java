package io.runflat.common;

/** What this release tells other nodes about itself. */
public final class Release {
    /** The highest cluster version that it supports. Independent of the protocol and format versions. */
    public static final int MAX_CLUSTER_VERSION = 5;

    private Release() {}
}
