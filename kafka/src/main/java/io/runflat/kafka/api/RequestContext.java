package io.runflat.kafka.api;

import io.runflat.common.EventLoop;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.kafka.protocol.ClientSoftware;
import java.net.SocketAddress;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;

/** One request's header, origin and position in the connection's response order. Thread-safe. */
public interface RequestContext {
    /** The most partitions, members or similar items that one step processes on an event loop. */
    int MAX_INLINE_ITEM_COUNT = 512;

    /** The estimated heap of such an item in a result and its response. */
    int ITEM_HEAP_BYTES = 256;

    short getVersion();

    /** Empty if the client sent none. */
    String getClientId();

    default ClientSoftware getClientSoftware() {
        return ClientSoftware.OTHER;
    }

    /** Returns whether the connection has sent a JoinGroup or ConsumerGroupHeartbeat, and so belongs to a consumer. */
    boolean hasJoinedGroup();

    /** Selects the entry of {@code BrokerInfo.listeners} that this client can reach. */
    String getListenerName();

    SocketAddress getRemoteAddress();

    /** For a change that the handler passes on to the controller or a group coordinator. */
    RequestOrigin getOrigin();

    /** Identifies the connection without retaining its state. */
    Object getConnectionKey();

    /** Follows the latest ACLs, so a handler that needs consistent answers calls it once. */
    Permissions getPermissions();

    /** The connection's event loop, which belongs to one of the shards. */
    EventLoop getLoop();

    /**
     * Runs {@code step} now. An exception closes the connection, so the step must not change a partition or a group.
     */
    void runStep(Runnable step);

    /** Like {@link #runStep}, but later and on a request worker, in fair order with other connections. */
    void runOnWorker(Runnable step);

    /** Like {@link #runOnWorker}, for matching a client's pattern, where a single match can take a second. */
    void runOnPatternWorker(Runnable step);

    /** Like {@link #runStep}, but later and on a shard, within the share of its time that background work has. */
    void runOnShard(int shardIndex, Runnable step);

    /**
     * Charges heap that the request holds until it completes. Call it before keeping a result that is not proportional
     * to the request. Returns false if the pool is exhausted.
     */
    boolean tryReserveHeap(long byteCount);

    /** Like {@link #tryReserveHeap}, but a request whose results are small in total passes those with large ones. */
    boolean tryReserveResult(long byteCount);

    /** Reverts a part of {@link #tryReserveResult}. */
    void releaseResult(long byteCount);

    /**
     * Completes the request without a response, and returns true, if the connection has closed. Work of several steps
     * calls it before each, unless another step may still complete the request.
     */
    boolean cancelIfClosed();

    /** For a request that waits without a timeout, once nothing retains its body uncharged. Discards the client ID. */
    void releaseRequestHeap();

    /**
     * Runs {@code listener} if the connection closes before the response is written. Call it before completing, and
     * once.
     */
    void setCloseListener(Runnable listener);

    /**
     * Sends the result of {@code builder}, which runs as a step: on a worker if the request or {@code itemCount} is
     * large.
     */
    void buildResponse(int itemCount, Supplier<ApiMessage> builder);

    /**
     * Completes the request. The caller must not change {@code response} afterwards. A non-default value in a field
     * that {@link #getVersion} lacks closes the connection, unless the schema marks the field ignorable. The response
     * is dropped if the connection has closed.
     */
    void sendResponse(ApiMessage response);

    /** Completes the request with a body that is encoded in {@link #getVersion} and that several requests share. */
    void sendEncodedResponse(byte[] body);

    /** Completes the request by closing the connection, after the responses to earlier requests. */
    void closeConnection(String reason);
}
