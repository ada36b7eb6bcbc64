package io.runflat.server.process;

import io.runflat.kafka.config.LogLevels;
import io.runflat.transport.netty.SocketFamily;

/** @param maxVolumeBytes caps the volume size from which the WAL and other preallocated files are sized */
public record HostAccess(SocketFamily socketFamily, long maxVolumeBytes, LogLevels logLevels) {
    public static HostAccess createUnrestricted(LogLevels logLevels) {
        return new HostAccess(SocketFamily.TCP, Long.MAX_VALUE, logLevels);
    }
}
