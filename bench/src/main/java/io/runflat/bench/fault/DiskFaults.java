package io.runflat.bench.fault;

/** A way to make a node's disk misbehave. Calls for one node are never concurrent. */
public interface DiskFaults {
    boolean supportsFault(FaultKind kind);

    /** @param bytesPerSecond the write limit of {@link FaultKind#THROTTLE} */
    void beginFault(FaultKind kind, int nodeId, long bytesPerSecond);

    /** For an I/O error or a power loss, the node has been killed before this call. */
    void endFault(FaultKind kind, int nodeId);
}
