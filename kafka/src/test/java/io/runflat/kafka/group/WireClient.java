package io.runflat.kafka.group;

import io.runflat.common.EventLoop;
import io.runflat.control.protocol.ArrivalInterval;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.groups.GroupCluster;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.MetadataBarrier;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.connection.ConnectionIdleTime;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.kafka.transaction.TransactionApis;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;

/** Calls the handlers of one broker. Requests and responses pass through the codec of their version. */
final class WireClient {
    private static final AtomicLong CONNECTION_COUNT = new AtomicLong();

    private final GroupCluster cluster;
    private final int brokerId;
    private final ApiRegistry registry;

    private final Object connectionKey = new Object();

    private final ConnectionIdleTime idleTime;
    private final long connectionId = CONNECTION_COUNT.incrementAndGet();
    Permissions permissions = Permissions.UNRESTRICTED;
    boolean heapAvailable = true;
    long closeTimeNanos = Long.MAX_VALUE;
    boolean acknowledgesProbes = true;
    boolean hasJoinedGroup;
    long readDelayNanos;
    String clientId = "client";
    ClientSoftware software = ClientSoftware.OTHER;

    WireClient(GroupCluster cluster, int brokerId) {
        this.cluster = cluster;
        this.brokerId = brokerId;
        this.idleTime = new ConnectionIdleTime(getMonotonicNanos());
        this.registry = new ApiRegistry(new MetadataBarrier(cluster.getShards(brokerId)));
        new GroupApis(cluster.getBroker(brokerId), cluster.getShards(brokerId)).registerHandlers(registry);
        // The transactional variant needs the API of idempotent producers.
        registry.registerApi(
                ApiKeys.INIT_PRODUCER_ID,
                0,
                5,
                InitProducerIdRequestData.class,
                AccessRule.checkInHandler(),
                (_, context) -> context.sendResponse(new InitProducerIdResponseData()));
        new TransactionApis(cluster.getBroker(brokerId).getTransactions(), cluster.getShards(brokerId))
                .registerHandlers(registry);
    }

    /** The versions of {@code key} that Kafka serves to clients. */
    static Stream<Integer> listVersions(ApiKeys key) {
        int maxVersion = key == ApiKeys.ADD_PARTITIONS_TO_TXN ? 3 : key.latestVersion(false);
        return IntStream.rangeClosed(key.oldestVersion(), maxVersion).boxed();
    }

    <R extends ApiMessage> R sendRequest(ApiMessage request, int version, Class<R> responseType) {
        ApiRegistry.Api api = registry.findApi(request.apiKey());
        if (!api.supportsVersion((short) version)) {
            throw new AssertionError(api.key() + " version " + version + " is not registered");
        }
        ApiMessage received = transcodeMessage(request, api.key().messageType.newRequest(), (short) version);
        idleTime.recordRead(getMonotonicNanos());
        idleTime.recordRequest(api.key());
        ApiMessage response = cluster.awaitResult(GroupCluster.<ApiMessage>startCall(
                callback -> api.handler().accept(received, new Context((short) version, callback))));
        if (getMonotonicNanos() < closeTimeNanos) {
            idleTime.recordResponse(api.key(), getMonotonicNanos());
        }
        return responseType.cast(
                transcodeMessage(response, api.key().messageType.newResponse(), (short) version));
    }

    long getMonotonicNanos() {
        return cluster.getShards(brokerId)
                .getShards()
                .getFirst()
                .getLoop()
                .getClock()
                .getMonotonicNanos();
    }

    private static ApiMessage transcodeMessage(ApiMessage source, ApiMessage target, short version) {
        target.read(MessageUtil.toByteBufferAccessor(source, version), version);
        return target;
    }

    private final class Context implements RequestContext {
        private final short version;
        private final Consumer<ApiMessage> callback;
        private long resultBytes;

        Context(short version, Consumer<ApiMessage> callback) {
            this.version = version;
            this.callback = callback;
        }

        @Override
        public short getVersion() {
            return version;
        }

        @Override
        public String getClientId() {
            return clientId;
        }

        @Override
        public ClientSoftware getClientSoftware() {
            return software;
        }

        @Override
        public boolean hasJoinedGroup() {
            return hasJoinedGroup;
        }

        @Override
        public String getListenerName() {
            return "CLIENT";
        }

        @Override
        public SocketAddress getRemoteAddress() {
            return new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 1);
        }

        @Override
        public RequestOrigin getOrigin() {
            long nowNanos = getMonotonicNanos();
            return new RequestOrigin(
                    nowNanos,
                    new ArrivalInterval(nowNanos - readDelayNanos, nowNanos),
                    idleTime.getLengthNanos(),
                    idleTime.getMinSendTimeNanos(),
                    connectionId,
                    () -> getMonotonicNanos() < closeTimeNanos,
                    () -> acknowledgesProbes);
        }

        @Override
        public Object getConnectionKey() {
            return connectionKey;
        }

        @Override
        public Permissions getPermissions() {
            return permissions;
        }

        @Override
        public EventLoop getLoop() {
            return cluster.getShards(brokerId).getShards().getFirst().getLoop();
        }

        @Override
        public void sendResponse(ApiMessage response) {
            callback.accept(response);
        }

        @Override
        public void runStep(Runnable step) {
            step.run();
        }

        @Override
        public void runOnWorker(Runnable step) {
            getLoop().execute(step);
        }

        @Override
        public void runOnShard(int shardIndex, Runnable step) {
            cluster.getShards(brokerId).getShards().get(shardIndex).getLoop().execute(step);
        }

        @Override
        public boolean tryReserveHeap(long byteCount) {
            return heapAvailable;
        }

        @Override
        public boolean tryReserveResult(long byteCount) {
            resultBytes += byteCount;
            return heapAvailable || resultBytes <= MAX_INLINE_ITEM_COUNT * ITEM_HEAP_BYTES;
        }

        @Override
        public void releaseResult(long byteCount) {
            resultBytes -= byteCount;
        }

        @Override
        public boolean cancelIfClosed() {
            return false;
        }

        @Override
        public void runOnPatternWorker(Runnable step) {
            runOnWorker(step);
        }

        @Override
        public void releaseRequestHeap() {}

        @Override
        public void setCloseListener(Runnable listener) {}

        @Override
        public void buildResponse(int itemCount, Supplier<ApiMessage> builder) {
            sendResponse(builder.get());
        }

        @Override
        public void sendEncodedResponse(byte[] body) {
            throw new AssertionError("group responses are not shared");
        }

        @Override
        public void closeConnection(String reason) {
            throw new AssertionError(reason);
        }
    }
}
