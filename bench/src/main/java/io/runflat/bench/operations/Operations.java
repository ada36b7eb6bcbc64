package io.runflat.bench.operations;

import io.runflat.local.CommandException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** The operations by name, in the order in which they run. */
final class Operations {
    private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");
    private static final int PARTITION_COUNT = 12;

    private Operations() {}

    /** Returns the named operations, or all whose client is installed if {@code names} is empty. */
    static SequencedMap<String, Operation> selectOperations(List<String> names) {
        SequencedMap<String, Operation> operations = listOperations();
        for (String name : names) {
            Operation operation = operations.get(name);
            if (operation == null) {
                throw new CommandException("Unknown operation '" + name + "'; expected one of " + operations.keySet());
            }
            if (!operation.isInstalled()) {
                throw new CommandException("The client of operation '" + name + "' is not installed");
            }
        }
        operations
                .entrySet()
                .removeIf(entry -> names.isEmpty() ? !entry.getValue().isInstalled() : !names.contains(entry.getKey()));
        return operations;
    }

    private static SequencedMap<String, Operation> listOperations() {
        SequencedMap<String, Operation> operations = new LinkedHashMap<>();
        for (String codec : CODECS) {
            operations.put("java-" + codec, createBulkTransfer(500_000, 1000, codec, false));
        }
        operations.put("java-100b", createBulkTransfer(4_000_000, 100, "none", false));
        operations.put("java-1mb", createBulkTransfer(500, 1_000_000, "none", false));
        operations.put("java-tls", createBulkTransfer(500_000, 1000, "none", true));
        operations.put("java-hot-partition", new JavaTransfer(300_000, 1000, 1, 32, false, Map.of("linger.ms", 0)));
        for (String codec : CODECS) {
            operations.put("kcat-" + codec, new ExternalTransfer(ExternalClient.KCAT, 300_000, 1000, codec));
        }
        operations.put("kcat-100b", new ExternalTransfer(ExternalClient.KCAT, 2_000_000, 100, "none"));
        operations.put("kcat-1mb", new ExternalTransfer(ExternalClient.KCAT, 300, 1_000_000, "none"));
        operations.put("confluent-kafka", new ExternalTransfer(ExternalClient.CONFLUENT_KAFKA, 300_000, 1000, "none"));
        operations.put("kafka-python", new ExternalTransfer(ExternalClient.KAFKA_PYTHON, 30_000, 1000, "none"));
        operations.put("kafkajs", new ExternalTransfer(ExternalClient.KAFKAJS, 100_000, 1000, "none"));
        operations.put("commit-serial", new OffsetCommits(1, 1, 3000));
        operations.put("commit-concurrent", new OffsetCommits(32, 100, 300));
        operations.put("rebalance", new GroupRebalance(200, 20));
        operations.put("metadata", new MetadataListing(60, 100, 1000));
        operations.put("transactions-serial", new TransactionThroughput(1, 300));
        operations.put("transactions-concurrent", new TransactionThroughput(16, 200));
        operations.put("transactions-latency", new TransactionLatency(200, false));
        // The last one, since the restarted broker is cold.
        operations.put("transactions-crash", new TransactionLatency(50, true));
        return operations;
    }

    private static Operation createBulkTransfer(int recordCount, int recordSize, String codec, boolean usesTls) {
        Map<String, Object> settings = Map.of("compression.type", codec, "batch.size", 131_072, "linger.ms", 5);
        return new JavaTransfer(recordCount, recordSize, PARTITION_COUNT, 4, usesTls, settings);
    }
}
