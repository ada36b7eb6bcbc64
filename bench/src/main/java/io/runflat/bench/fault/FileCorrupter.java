package io.runflat.bench.fault;

import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Damages the files of running nodes. Thread-safe. */
final class FileCorrupter {
    private static final Pattern WAL_NAME = Pattern.compile(".*\\.(wal|data)|log_.*");
    private static final Pattern CHECKPOINT_NAME = Pattern.compile("checkpoint|snapshot\\..*");
    private static final Pattern SEGMENT_NAME =
            Pattern.compile(".*-(\\d+)_\\d+_\\p{XDigit}+\\.(log|index|copy|repair)");
    private static final int MAX_RANGE_BYTES = 8192;

    private final LocalCluster cluster;
    private final Random random = new Random(1);

    FileCorrupter(LocalCluster cluster) {
        this.cluster = cluster;
    }

    void corruptFiles(Fault fault) {
        for (int nodeId : fault.nodeIds()) {
            for (Path file : LocalFiles.listTree(cluster.getNode(nodeId).getDataDirectory())) {
                if (isTarget(fault, file.toFile().getName())) {
                    corruptFile(file, fault.kind() == FaultKind.CORRUPT_SEGMENTS);
                }
            }
        }
    }

    private boolean isTarget(Fault fault, String fileName) {
        if (fault.kind() != FaultKind.CORRUPT_SEGMENTS) {
            Pattern pattern = fault.kind() == FaultKind.CORRUPT_WAL ? WAL_NAME : CHECKPOINT_NAME;
            return pattern.matcher(fileName).matches();
        }
        // A repair can outlast its fault, so faults on different brokers damage different partitions.
        Matcher segment = SEGMENT_NAME.matcher(fileName);
        return segment.matches()
                && Integer.parseInt(segment.group(1)) % cluster.getBrokerIds().size()
                        == cluster.getBrokerIds().indexOf(fault.nodeIds().getFirst());
    }

    private void corruptFile(Path file, boolean mayShrink) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            long fileBytes = channel.size();
            long position = random.nextLong(Math.max(1, fileBytes));
            byte[] content = new byte[(int) Math.min(1 + random.nextInt(MAX_RANGE_BYTES), fileBytes - position)];
            switch (random.nextInt(mayShrink ? 4 : 2)) {
                case 0 -> channel.write(ByteBuffer.wrap(content), position);
                case 1 -> {
                    random.nextBytes(content);
                    channel.write(ByteBuffer.wrap(content), position);
                }
                case 2 -> channel.truncate(position);
                default -> Files.delete(file);
            }
        } catch (NoSuchFileException _) {
            // The node has deleted the file since the listing.
        } catch (IOException e) {
            throw new CommandException("Cannot corrupt " + file, e);
        }
    }
}
