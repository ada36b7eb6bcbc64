package io.runflat.server.process;

import io.runflat.transport.netty.SocketFamily;

/** @param maxVolumeBytes caps the volume size from which the WAL and other preallocated files are sized */
public record HostAccess(SocketFamily socketFamily, long maxVolumeBytes) {
    public static final HostAccess UNRESTRICTED = new HostAccess(SocketFamily.TCP, Long.MAX_VALUE);
}
