package io.runflat.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.groups.model.GroupConfig;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.memory.ClientMemory.Pool;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class MemoryPlanTest {
    private static final long MIB = 1L << 20;
    private static final long MAX_OPEN_FILE_COUNT = 1 << 20;

    private final List<String> warnings = new ArrayList<>();
    private final Map<String, String> entries = new HashMap<>(Map.of(
            "process.roles", "broker",
            "node.id", "1",
            "cluster.id", "test",
            "controller.quorum.voters", "100@localhost:9093",
            "log.dirs", "/data"));

    @ParameterizedTest
    @CsvSource({
        "512, 1, false",
        "768, 1, true",
        "1024, 1, false",
        "1024, 1, true",
        "1024, 4, true",
        "2048, 1, false",
        "2048, 12, true",
        "4096, 1, true",
        "8192, 1, false",
        "8192, 12, true",
        "16384, 2, true",
        "65536, 12, true",
        "1048576, 1, true"
    })
    void defaultLimitsFitTheMemoryTogether(long memoryMib, int directoryCount, boolean isTiered) {
        entries.put(
                "log.dirs",
                IntStream.range(0, directoryCount)
                        .mapToObj(index -> "/data" + index)
                        .collect(Collectors.joining(",")));
        if (isTiered) {
            entries.put("remote.storage.url", "file:///objects");
        }

        assertFits(new Machine(2, memoryMib * MIB, MAX_OPEN_FILE_COUNT));
    }

    @ParameterizedTest
    @CsvSource({
        "storage.memory.bytes, 1200000000",
        "queued.max.request.bytes, 268435456",
        "socket.request.max.bytes, 524288000",
        "max.connections, 100000"
    })
    void defaultsYieldToAnExplicitSetting(String name, String value) {
        entries.put(name, value);

        assertFits(new Machine(2, 4096 * MIB, MAX_OPEN_FILE_COUNT));
    }

    @Test
    void defaultsYieldToALargerHeap() {
        assertFits(new Machine(2, 4096 * MIB, 2048 * MIB, MAX_OPEN_FILE_COUNT));
    }

    @ParameterizedTest
    @CsvSource({"2048, 512", "4096, 1024", "8192, 2048", "65536, 2048"})
    void storageKeepsAQuarterOfALargerMachine(long memoryMib, long expectedMib) {
        NodeConfig config = parseConfig(new Machine(2, memoryMib * MIB, MAX_OPEN_FILE_COUNT));

        assertThat(config.createStorageConfig(0).memory().budgetBytes()).isEqualTo(expectedMib * MIB);
    }

    @Test
    void warnsIfExplicitSettingsExceedTheMemory() {
        entries.put("storage.memory.bytes", Long.toString(Long.MAX_VALUE));

        parseConfig(new Machine(2, 1024 * MIB, MAX_OPEN_FILE_COUNT));

        assertThat(warnings).singleElement().asString().contains("but it has 1024 MiB");
    }

    /** Counts only the client pools, groups and transactions. Replicas, metadata and producers take over half too. */
    @Test
    @ExpectedToFail(value = "heap-limits-exceed-the-heap-together", withExceptions = AssertionError.class)
    void heapLimitsFitTheHeapTogether() {
        Machine machine = new Machine(2, 1024 * MIB, MAX_OPEN_FILE_COUNT);
        NodeConfig config = parseConfig(machine);
        GroupConfig groups = config.createBrokerNodeConfig().groups();
        long poolBytes = EnumSet.range(Pool.PRODUCE_HEAP, Pool.METADATA_CACHE).stream()
                .mapToLong(pool ->
                        ClientMemory.computeLimitBytes(pool, config.createKafkaServerConfig(), machine.heapBytes()))
                .sum();

        assertThat(poolBytes + groups.memoryBytes() + groups.transactions().memoryBytes())
                .isLessThan(machine.heapBytes() / 2);
    }

    /** Adds the bounds of docs/reference/limits.md, from the configuration that each module receives. */
    private void assertFits(Machine machine) {
        NodeConfig config = parseConfig(machine);
        KafkaServerConfig kafka = config.createKafkaServerConfig();
        long storageBytes = config.getDirectories().size()
                * config.createStorageConfig(0).memory().budgetBytes();
        long remoteBytes = config.findObjectStore().isEmpty()
                ? 0
                : config.createRemoteConfig().readMemoryBytes()
                        + config.createRemoteConfig().uploadMemoryBytes();
        long connectionCount = config.getSecurity().getClientConfig().limits().maxConnectionCount();
        long peakBytes = machine.heapBytes() / 16 * 17
                + 128 * MIB
                + storageBytes / 16 * 23
                + remoteBytes
                + 6 * kafka.requestMemoryBytes()
                + 9 * kafka.responseMemoryBytes() / 2
                + 2L * kafka.maxRequestBytes()
                + 8192 * connectionCount;

        assertThat(peakBytes).isLessThanOrEqualTo(machine.memoryBytes());
        assertThat(warnings).isEmpty();
    }

    private NodeConfig parseConfig(Machine machine) {
        return NodeConfig.parseEntries(entries, machine, warnings::add);
    }
}
