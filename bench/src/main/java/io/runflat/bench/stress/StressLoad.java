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
    IDLE_CONNECTIONS("3,000 idle connections to brokers that may open 1,024 files", RequestLoads::addIdleConnections);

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

    void prepareLoad(StressContext context) {
        preparation.accept(context);
    }
}
