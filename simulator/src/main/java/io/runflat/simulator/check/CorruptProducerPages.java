package io.runflat.simulator.check;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.replication.Partition;
import io.runflat.server.node.BrokerNode;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.history.PageContent;
import io.runflat.storage.history.ProducerPage;
import io.runflat.storage.history.ProducerTable;
import io.runflat.testkit.file.SimulatedFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The pages of evicted producer rows that a fault has corrupted, and the replicas that may lack their rows: the one on
 * the corrupted disk, and each one that installs a snapshot while it follows such a replica.
 */
public final class CorruptProducerPages {
    /** File IDs repeat after a wipe, so the content before the corruption is part of the identity. */
    private record CorruptFile(SimulatedDisk disk, String fileName, Predicate<PageContent> hasOriginalBytes) {
        boolean containsPage(ProducerPage page) {
            return fileName.contains("%016x".formatted(page.content().getFileId()))
                    && hasOriginalBytes.test(page.content());
        }
    }

    private record LostRows(PartitionId partitionId, long firstProducerId, long lastProducerId, long endOffset) {}

    private final List<CorruptFile> files = new ArrayList<>();
    private final Map<LostRows, Set<SimulatedDisk>> disksByLostRows = new HashMap<>();
    private final Map<SimulatedBroker, BrokerNode> openNodes = new HashMap<>();
    private final Map<SimulatedDisk, Integer> brokerIdsByDisk = new HashMap<>();

    /** A file can be corrupted while its broker is down, and then shows its partition only after the recovery. */
    public void observeBroker(SimulatedBroker broker) {
        broker.getDisks().forEach(disk -> brokerIdsByDisk.put(disk, broker.getNodeId()));
        broker.addNodeListener(new SimulatedBroker.NodeListener() {
            @Override
            public void onNodeOpened(BrokerNode node) {
                openNodes.put(broker, node);
                resolveFiles(broker);
            }

            @Override
            public void onNodeTerminated(BrokerNode node) {
                openNodes.remove(broker);
            }
        });
    }

    /** Called on the replica's event loop when it opens. */
    public void observeReplica(SimulatedBroker broker, Partition partition) {
        for (SimulatedDisk disk : broker.getDisks()) {
            listLogs(broker, disk).stream()
                    .filter(log -> log.getPartitionId().equals(partition.getId()))
                    .forEach(log -> partition.addListener(new SnapshotObserver(partition, disk, log)));
        }
    }

    /** Called before the first byte of {@code file} changes. */
    public void recordCorruption(SimulatedBroker broker, SimulatedDisk disk, Path file) throws IOException {
        // A read of the disk itself could hit an injected error.
        SimulatedFileSystem copy = new SimulatedFileSystem(new SplittableRandom(0));
        copy.restoreSnapshot(disk.getFileSystem().takeSnapshot());
        if (!copy.exists(file)) {
            // Nothing refers to a file before it is durable.
            return;
        }
        byte[] bytes = new byte[(int) copy.getFileSize(file)];
        try (FileHandle handle = copy.openFile(file, FileSystem.OpenMode.BUFFERED)) {
            handle.read(ByteBuffer.wrap(bytes), 0);
        }
        CodeProbes.recordHit("fault.producer_page_corrupted");
        files.add(new CorruptFile(disk, String.valueOf(file.getFileName()), content -> content.matchesBytes(bytes)));
        resolveFiles(broker);
    }

    /**
     * Returns whether a corrupt page explains that {@code log} lacks the row of a producer whose last batch ends at
     * {@code endOffset}. A batch after the page's end starts a new row, whose loss the page does not explain.
     */
    boolean mayHaveLostRow(SimulatedBroker broker, PartitionLog log, long producerId, long endOffset) {
        return disksByLostRows.entrySet().stream()
                .filter(entry -> entry.getKey().partitionId().equals(log.getPartitionId())
                        && entry.getKey().firstProducerId() <= producerId
                        && producerId <= entry.getKey().lastProducerId()
                        && endOffset <= entry.getKey().endOffset())
                .flatMap(entry -> entry.getValue().stream())
                .anyMatch(disk -> broker.getDisks().contains(disk)
                        && listLogs(broker, disk).contains(log));
    }

    private void resolveFiles(SimulatedBroker broker) {
        broker.getDisks().forEach(disk -> listLogs(broker, disk).forEach(log -> resolveFiles(disk, log)));
    }

    /** Finds the pages of {@code log} whose files are corrupt. */
    private void resolveFiles(SimulatedDisk disk, PartitionLog log) {
        for (CorruptFile file : files) {
            for (ProducerPage page : ((ProducerTable) log.getProducerHistory()).listPages()) {
                if (file.disk().equals(disk) && file.containsPage(page)) {
                    LostRows rows = new LostRows(
                            log.getPartitionId(), page.firstProducerId(), page.lastProducerId(), page.endOffset());
                    disksByLostRows.computeIfAbsent(rows, _ -> new HashSet<>()).add(disk);
                }
            }
        }
    }

    private List<PartitionLog> listLogs(SimulatedBroker broker, SimulatedDisk disk) {
        BrokerNode node = openNodes.get(broker);
        DataDirectory directory = node == null ? null : disk.findDirectory(node);
        return node == null || directory == null
                ? List.of()
                : IntStream.range(0, node.getShards().getShards().size())
                        .boxed()
                        .flatMap(index -> directory.getLogStore(index).getLogs().stream())
                        .toList();
    }

    /** An installed snapshot discards the log, which changes its generation, or adds an absent range at its end. */
    private final class SnapshotObserver implements Runnable {
        private final Partition partition;
        private final SimulatedDisk disk;
        private final PartitionLog log;
        private int generation;
        private long endOffset;

        SnapshotObserver(Partition partition, SimulatedDisk disk, PartitionLog log) {
            this.partition = partition;
            this.disk = disk;
            this.log = log;
            this.generation = log.getGeneration();
            this.endOffset = log.getEndOffset();
        }

        @Override
        public void run() {
            if (!files.isEmpty() && mayHaveInstalledSnapshot()) {
                // The file of a received page exists before its snapshot is installed.
                resolveFiles(disk, log);
                disksByLostRows.forEach((rows, disks) -> {
                    if (rows.partitionId().equals(log.getPartitionId())
                            && disks.stream().anyMatch(this::isOnLeader)) {
                        disks.add(disk);
                    }
                });
            }
            generation = log.getGeneration();
            endOffset = log.getEndOffset();
        }

        private boolean mayHaveInstalledSnapshot() {
            return log.getGeneration() != generation
                    || log.getRanges().listAbsentRanges().stream()
                            .anyMatch(absent -> absent.range().endOffset() > endOffset);
        }

        private boolean isOnLeader(SimulatedDisk source) {
            return Integer.valueOf(partition.getInfo().leader()).equals(brokerIdsByDisk.get(source));
        }
    }
}
