package io.runflat.bench.stress;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;

/** Loads that fill the cluster's metadata with other things than replicas, or the queues for admin requests. */
final class MetadataLoads {
    private static final int ITEMS_PER_REQUEST = 500;
    private static final int MAX_TOPIC_NAME_LENGTH = 249;

    private MetadataLoads() {}

    /** The names are of the maximum length. Other clients list all topics meanwhile. */
    static void addTopics(StressContext context) {
        addWriter(context, 100_000, index -> encodeCreation(index, ITEMS_PER_REQUEST, false));
        context.addRequestLoops(
                context.scaleCount(30),
                _ -> RawConnection.encodeRequest(new MetadataRequestData().setTopics(null), 12));
    }

    /** Needs brokers that authorize. Other clients describe all of the items meanwhile. */
    static void addSecurityItems(StressContext context) {
        int count = 31_000;
        addWriter(context, count, MetadataLoads::encodeAcls);
        addWriter(context, count, MetadataLoads::encodeQuotas);
        addWriter(context, count, MetadataLoads::encodeCredentials);
        DescribeAclsRequestData acls = new DescribeAclsRequestData()
                .setResourceTypeFilter(ResourceType.ANY.code())
                .setResourceNameFilter(null)
                .setPatternTypeFilter(PatternType.ANY.code())
                .setPrincipalFilter(null)
                .setHostFilter(null)
                .setOperation(AclOperation.ANY.code())
                .setPermissionType(AclPermissionType.ANY.code());
        for (byte[] request : List.of(
                RawConnection.encodeRequest(acls, 2),
                RawConnection.encodeRequest(new DescribeClientQuotasRequestData(), 1),
                RawConnection.encodeRequest(new DescribeUserScramCredentialsRequestData().setUsers(null), 0))) {
            context.addRequestLoops(context.scaleCount(12), _ -> request);
        }
    }

    /** Each request has a new client ID, which gets a bucket of the default quota. */
    static void addClientIds(StressContext context) {
        var quota = new ClientQuotaAlteration(
                new ClientQuotaEntity(Collections.singletonMap(ClientQuotaEntity.CLIENT_ID, null)),
                List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", 1e12)));
        StressContext.waitForResult(
                context.getAdmin().alterClientQuotas(List.of(quota)).all());
        byte[] request = RawConnection.encodeRequest(
                DataRequests.createFetch(0, -1).setMaxWaitMs(0), DataRequests.FETCH_VERSION);
        AtomicInteger idCount = new AtomicInteger();
        context.addTargetConnections(context.scaleCount(8), connection -> {
            while (true) {
                connection.exchangeFrames(
                        RawConnection.replaceClientId(request, createName(idCount.incrementAndGet(), 2_000)));
            }
        });
    }

    static void addPendingAdminRequests(StressContext context) {
        byte[] request = encodeCreation(0, 20, true);
        context.addConnections(context.scaleCount(4_500), connection -> {
            while (true) {
                connection.exchangeFrames(request);
                StressContext.pauseClient();
            }
        });
    }

    /** {@code encodeRequest} gets the index of the request's first item. */
    private static void addWriter(StressContext context, int itemCount, IntFunction<byte[]> encodeRequest) {
        AtomicInteger nextIndex = new AtomicInteger();
        int endIndex = context.scaleCount(itemCount);
        context.addConnections(3, connection -> {
            while (nextIndex.get() < endIndex) {
                connection.exchangeFrames(encodeRequest.apply(nextIndex.getAndAdd(ITEMS_PER_REQUEST)));
            }
            connection.receiveResponse();
        });
    }

    private static byte[] encodeCreation(int firstIndex, int topicCount, boolean validatesOnly) {
        CreateTopicsRequestData request =
                new CreateTopicsRequestData().setTimeoutMs(30_000).setValidateOnly(validatesOnly);
        IntStream.range(firstIndex, firstIndex + topicCount)
                .forEach(index -> request.topics()
                        .add(new CreateTopicsRequestData.CreatableTopic()
                                .setName(createName(index, MAX_TOPIC_NAME_LENGTH))
                                .setNumPartitions(1)
                                .setReplicationFactor((short) 1)));
        return RawConnection.encodeRequest(request, 7);
    }

    private static byte[] encodeAcls(int firstIndex) {
        return RawConnection.encodeRequest(
                new CreateAclsRequestData()
                        .setCreations(createItems(
                                firstIndex,
                                index -> new CreateAclsRequestData.AclCreation()
                                        .setResourceType(ResourceType.GROUP.code())
                                        .setResourceName(createName(index, 255))
                                        .setResourcePatternType(PatternType.PREFIXED.code())
                                        .setPrincipal("User:" + createName(index, 100))
                                        .setHost("*")
                                        .setOperation(AclOperation.READ.code())
                                        .setPermissionType(AclPermissionType.ALLOW.code()))),
                2);
    }

    private static byte[] encodeQuotas(int firstIndex) {
        var rate = new AlterClientQuotasRequestData.OpData()
                .setKey("producer_byte_rate")
                .setValue(1e9);
        return RawConnection.encodeRequest(
                new AlterClientQuotasRequestData()
                        .setEntries(createItems(
                                firstIndex,
                                index -> new AlterClientQuotasRequestData.EntryData()
                                        .setEntity(List.of(new AlterClientQuotasRequestData.EntityData()
                                                .setEntityType(ClientQuotaEntity.CLIENT_ID)
                                                .setEntityName(createName(index, 255))))
                                        .setOps(List.of(rate)))),
                1);
    }

    private static byte[] encodeCredentials(int firstIndex) {
        return RawConnection.encodeRequest(
                new AlterUserScramCredentialsRequestData()
                        .setUpsertions(createItems(
                                firstIndex,
                                index -> new AlterUserScramCredentialsRequestData.ScramCredentialUpsertion()
                                        .setName(createName(index, 512))
                                        .setMechanism((byte) 1)
                                        .setIterations(4_096)
                                        .setSalt(new byte[32])
                                        .setSaltedPassword(new byte[32]))),
                0);
    }

    private static <T> List<T> createItems(int firstIndex, IntFunction<T> createItem) {
        return IntStream.range(firstIndex, firstIndex + ITEMS_PER_REQUEST)
                .mapToObj(createItem)
                .toList();
    }

    private static String createName(int index, int length) {
        String prefix = "stress-" + index + "-";
        return prefix + "n".repeat(length - prefix.length());
    }
}
