package io.runflat.bench.stress;

import io.runflat.local.CommandException;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Consumer;

/** The loads of {@code bench stress}. The counts are those of the full scale. */
enum StressLoad {
    NONE("No load, as a baseline", _ -> {}),
    LOOKUP_ONE(
            "One client looks up a timestamp in 240 partitions of 900 KB gzip batches",
            context -> RecordLoads.addLookups(context, 3)),
    LOOKUP_MANY("400 clients do", context -> RecordLoads.addLookups(context, context.scaleCount(1_200))),
    REPLAY("200 connections fetch those batches from offset 0", RecordLoads::addReplays),
    EXPANSION("24 connections send gzip batches of 59 KB that expand to 60 MB", RecordLoads::addExpansions),
    DELETE_SEGMENTS("Delete 21,000 small segments", RecordLoads::addSegmentDeletion),
    METADATA("200 connections loop on Metadata for 20,000 partitions", PartitionLoads::addMetadataLoops),
    DESCRIBE(
            "100 connections loop on DescribeLogDirs, ListOffsets and ElectLeaders for them",
            PartitionLoads::addDescribeLoops),
    FETCH_SESSIONS("300 fetch sessions of 6,667 partitions", PartitionLoads::addFetchSessions),
    WIDE_PRODUCE("24 connections send Produce requests with 6,667 batches", PartitionLoads::addWideProducers),
    CREATE_PARTITIONS("Create and delete 20,000 partitions", PartitionLoads::addCreation),
    MAX_REPLICAS(
            "Create topics until the cluster refuses; then restart it and delete them",
            PartitionLoads::addCreationUpToLimit),
    TOPIC_CONFIGS(
            "Append to list settings, 400 times per request and on 1,000 topics", PartitionLoads::addConfigAppends),
    UNREAD_RESPONSES(
            "200 connections pipeline 1,000 OffsetFetch requests for a group of 4 MB and read nothing",
            RequestLoads::addUnreadResponses),
    GROUPS("100 connections create groups without end, and 100 list and describe them", RequestLoads::addGroups),
    PIPELINING("200 connections pipeline 1,000 small requests", RequestLoads::addPipelines),
    EVERY_API("24 connections send every API with arrays of 60,000 elements", RequestLoads::addEveryApi),
    RECONNECT("10,000 clients reconnect at once, every 10 s", RequestLoads::addReconnects),
    IDLE_CONNECTIONS("3,000 idle connections to brokers that may open 1,024 files", RequestLoads::addIdleConnections),
    MAX_CONNECTIONS("90% of max.connections, each with an incomplete request", ConnectionLoads::addMaxConnections),
    MAX_REQUESTS("6 connections send requests of socket.request.max.bytes", ConnectionLoads::addLargestRequests),
    MAX_BATCHES("24 connections fetch batches of half that size", ConnectionLoads::addLargestBatches),
    PRODUCE_BURST("4,000 connections send 60 or 270 KB at once, every 10 s", ConnectionLoads::addProduceBursts),
    STALLED_FRAMES("1,600 connections stop one byte before the end of a request", ConnectionLoads::addStalledFrames),
    SLOW_FRAMES("1,600 connections send their requests at 3 KB/s", ConnectionLoads::addSlowFrames),
    THROTTLED("600 producers of one client ID exceed its quota", ConnectionLoads::addThrottledProducers),
    UNREAD_FETCHES("2,000 connections fetch 8 MiB and read nothing", ConnectionLoads::addUnreadFetches),
    DISK_STALL("Producers fill storage.memory.bytes while the disk stalls for 12 s", ConnectionLoads::addDiskStall),
    PRODUCER_IDS("New idempotent producers write to 300 partitions each", StateLoads::addProducerIds),
    TRANSACTIONS("New transactional IDs open transactions of 300 partitions", StateLoads::addTransactions),
    ABORTS("300 producers abort transactions of 30 partitions", StateLoads::addAborts),
    GROUP_STATE("Large members of both group protocols, and commits of 1.2 MB", StateLoads::addGroupState),
    REJECTIONS("600 connections send 300 batches to a broker that leads none", StateLoads::addRejections),
    MAX_TOPICS("Create topics with the longest names until the cluster refuses", MetadataLoads::addTopics),
    MAX_ACLS("Create ACLs, quotas and credentials until it refuses, and list them", MetadataLoads::addSecurityItems),
    CLIENT_IDS("Each request has a new client ID under a default quota", MetadataLoads::addClientIds),
    ADMIN_REQUESTS("4,500 connections validate new topics", MetadataLoads::addPendingAdminRequests);

    private final String description;

    @SuppressWarnings("ImmutableEnumChecker") // The functions are stateless.
    private final Consumer<StressContext> preparation;

    StressLoad(String description, Consumer<StressContext> preparation) {
        this.description = description;
        this.preparation = preparation;
    }

    static StressLoad parseName(String name) {
        return Arrays.stream(values())
                .filter(load -> load.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new CommandException("Unknown load " + name + "; expected one of "
                        + Arrays.stream(values()).map(StressLoad::getName).toList()));
    }

    String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    String getDescription() {
        return description;
    }

    /** A broker with few file descriptors would reject the connections of any other load. */
    boolean isCombinable() {
        return this != NONE && this != IDLE_CONNECTIONS;
    }

    void prepareLoad(StressContext context) {
        preparation.accept(context);
    }
}
