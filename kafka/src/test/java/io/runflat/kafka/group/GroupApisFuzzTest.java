package io.runflat.kafka.group;

import static io.runflat.groups.GroupCluster.ORDERS;

import io.runflat.groups.GroupCluster;
import io.runflat.kafka.SampleRequests;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;

/**
 * Sends arbitrary group and transaction requests to a live coordinator. The selector chooses the API and its version.
 * Each request that decodes must get a response that its version can encode, and no exception may reach an event loop.
 */
class GroupApisFuzzTest extends FuzzTest {
    private record Api(ApiKeys key, short version) {}

    private static final List<Api> APIS = Stream.of(
                    ApiKeys.JOIN_GROUP,
                    ApiKeys.OFFSET_COMMIT,
                    ApiKeys.OFFSET_FETCH,
                    ApiKeys.OFFSET_DELETE,
                    ApiKeys.FIND_COORDINATOR,
                    ApiKeys.SYNC_GROUP,
                    ApiKeys.HEARTBEAT,
                    ApiKeys.LEAVE_GROUP,
                    ApiKeys.DESCRIBE_GROUPS,
                    ApiKeys.LIST_GROUPS,
                    ApiKeys.DELETE_GROUPS,
                    ApiKeys.INIT_PRODUCER_ID,
                    ApiKeys.ADD_PARTITIONS_TO_TXN,
                    ApiKeys.ADD_OFFSETS_TO_TXN,
                    ApiKeys.TXN_OFFSET_COMMIT,
                    ApiKeys.END_TXN,
                    ApiKeys.DESCRIBE_TRANSACTIONS,
                    ApiKeys.LIST_TRANSACTIONS)
            .flatMap(key -> WireClient.listVersions(key).map(version -> new Api(key, version.shortValue())))
            .toList();

    /** Each API alone, and after a member has joined. */
    @Override
    protected List<byte[]> createSeeds() {
        SampleRequests samples = new SampleRequests("orders", new Uuid(ORDERS.high(), ORDERS.low()));
        List<FuzzMessage> requests = IntStream.range(0, APIS.size())
                .mapToObj(index ->
                        new FuzzMessage(index, samples.createBody(APIS.get(index).key, APIS.get(index).version)))
                .toList();
        return requests.stream()
                .flatMap(request -> Stream.of(
                        FuzzMessage.encodeInput(request), FuzzMessage.encodeInput(requests.getFirst(), request)))
                .toList();
    }

    @Override
    protected void runInput(byte[] input) {
        WireClient client = new WireClient(new GroupCluster(1), 0);
        for (FuzzMessage message : FuzzMessage.decodeInput(input)) {
            Api api = message.selectFrom(APIS);
            ApiMessage request = api.key.messageType.newRequest();
            try {
                request.read(new ByteBufferAccessor(ByteBuffer.wrap(message.payload())), api.version);
                // The client encodes the request again, which rejects unordered tagged fields.
                MessageUtil.toByteBufferAccessor(request, api.version);
            } catch (RuntimeException _) {
                return;
            }
            client.sendRequest(request, api.version, ApiMessage.class);
        }
    }
}
