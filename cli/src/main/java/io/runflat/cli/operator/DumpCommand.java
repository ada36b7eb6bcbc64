package io.runflat.cli.operator;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.record.DecodedRecord;
import io.runflat.storage.BatchVisitor;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.directory.DirectoryInspection;
import io.runflat.storage.log.InspectedLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "dump",
        description =
                "List the logs of a data directory, or their batches or records. --json prints one object per line.",
        exitCodeListHeading = OperatorCommand.EXIT_CODE_HEADING,
        exitCodeList = {
            "0:Printed",
            OperatorCommand.FAILURE_DESCRIPTION,
            OperatorCommand.USAGE_DESCRIPTION,
            "3:Printed what is readable; data is missing or corrupt"
        })
final class DumpCommand extends OperatorCommand {
    @Mixin
    DirectoryOptions directory;

    @ArgGroup
    Detail detail = new Detail();

    @Option(
            names = "--from-offset",
            paramLabel = "OFFSET",
            description = "The first offset of --batches and --records.")
    long fromOffset;

    @Option(names = "--to-offset", paramLabel = "OFFSET", description = "Their last offset.")
    long toOffset = Long.MAX_VALUE;

    @Option(names = "--base64", description = "Print keys, values and header values as Base64 instead of UTF-8.")
    boolean isBase64;

    private boolean hasFoundDamage;

    static final class Detail {
        @Option(names = "--batches", description = "Print each batch header.")
        boolean hasBatches;

        @Option(names = "--records", description = "Print each record, including those that may be uncommitted.")
        boolean hasRecords;
    }

    record LogRow(
            String topicId,
            int partition,
            long startOffset,
            long committedOffset,
            long endOffset,
            int endEpoch,
            long sizeBytes,
            int segmentCount) {}

    record BatchRow(
            String topicId,
            int partition,
            long baseOffset,
            long lastOffset,
            int leaderEpoch,
            int recordCount,
            int sizeBytes,
            long maxTimestampMs,
            long producerId,
            short producerEpoch,
            int baseSequence) {}

    record HeaderRow(String key, @Nullable String value) {}

    record RecordRow(
            String topicId,
            int partition,
            long offset,
            long timestampMs,
            @Nullable String key,
            @Nullable String value,
            List<HeaderRow> headers) {}

    @Override
    int runCommand() throws IOException {
        DirectoryInspection inspection = directory.inspectDirectory();
        List<String> damagedParts = DirectoryOptions.listDamagedParts(inspection);
        if (!damagedParts.isEmpty()) {
            hasFoundDamage = true;
            printProgress("Synced data is lost in " + damagedParts + ", so logs may be missing or end early");
        }
        List<InspectedLog> logs = directory.selectLogs(inspection);
        if (detail.hasBatches || detail.hasRecords) {
            for (InspectedLog log : logs) {
                log.visitBatches(fromOffset, new Printer(log));
            }
        } else {
            for (InspectedLog log : logs) {
                log.visitMissingRanges(new Printer(log));
            }
            printLogs(logs.stream().map(DumpCommand::describeLog).toList());
        }
        return hasFoundDamage ? NEGATIVE_EXIT_CODE : ExitCode.OK;
    }

    private static LogRow describeLog(InspectedLog log) {
        return new LogRow(
                DirectoryOptions.formatTopicId(log.getPartitionId().topicId()),
                log.getPartitionId().index(),
                log.getStartOffset(),
                log.getCommittedOffset(),
                log.getEndPosition().offset(),
                log.getEndPosition().epoch(),
                log.getSizeBytes(),
                log.getSegmentCount());
    }

    private void printLogs(List<LogRow> rows) {
        if (isJson) {
            rows.forEach(this::printRow);
            return;
        }
        printTable(
                spec.commandLine().getOut(),
                List.of("TOPIC ID", "PARTITION", "START", "COMMITTED", "END", "END EPOCH", "BYTES", "SEGMENTS"),
                rows.stream()
                        .map(row -> List.of(
                                row.topicId(),
                                row.partition(),
                                row.startOffset(),
                                row.committedOffset(),
                                row.endOffset(),
                                row.endEpoch(),
                                row.sizeBytes(),
                                row.segmentCount()))
                        .toList());
    }

    /** The text form has the same fields, whose JSON values escape the control characters of a record. */
    private void printRow(Object row) {
        printResult(
                row,
                output -> output.println(convertToJson(row).getAsJsonObject().entrySet().stream()
                        .map(field -> field.getKey() + "=" + field.getValue())
                        .collect(Collectors.joining(" "))));
    }

    private @Nullable String formatBytes(byte @Nullable [] bytes) {
        if (bytes == null) {
            return null;
        }
        return isBase64 ? Base64.getEncoder().encodeToString(bytes) : new String(bytes, StandardCharsets.UTF_8);
    }

    private final class Printer implements BatchVisitor {
        private final PartitionId partitionId;
        private final String topicId;
        private final long firstOffset;

        Printer(InspectedLog log) {
            this.partitionId = log.getPartitionId();
            this.firstOffset = Math.max(fromOffset, log.getStartOffset());
            this.topicId = DirectoryOptions.formatTopicId(partitionId.topicId());
        }

        @Override
        public boolean visitBatch(ByteBuf buffer, int index) {
            if (RecordBatches.getBaseOffset(buffer, index) > toOffset || hasOutputFailed()) {
                return false;
            }
            if (detail.hasBatches) {
                printBatch(buffer, index);
            } else {
                DecodedRecord.decodeBatch(buffer, index).stream()
                        .filter(record -> record.offset() >= firstOffset && record.offset() <= toOffset)
                        .forEach(this::printRecord);
            }
            return true;
        }

        @Override
        public void visitCorruptRange(long startOffset, long endOffset) {
            if (startOffset <= toOffset) {
                hasFoundDamage = true;
                printProgress(new CorruptRange(partitionId, startOffset, endOffset).toString());
            }
        }

        @Override
        public void visitAbsentRange(long startOffset, long endOffset) {
            if (startOffset <= toOffset) {
                printProgress(partitionId + " has not copied " + new OffsetRange(startOffset, endOffset)
                        + " from its peers yet");
            }
        }

        @Override
        public void visitRemoteRange(long startOffset, long endOffset) {
            if (startOffset <= toOffset) {
                printProgress(
                        partitionId + " has " + new OffsetRange(startOffset, endOffset) + " only in the object store");
            }
        }

        private void printBatch(ByteBuf buffer, int index) {
            printRow(new BatchRow(
                    topicId,
                    partitionId.index(),
                    RecordBatches.getBaseOffset(buffer, index),
                    RecordBatches.getEndOffset(buffer, index) - 1,
                    RecordBatches.getLeaderEpoch(buffer, index),
                    RecordBatches.getRecordCount(buffer, index),
                    RecordBatches.getSize(buffer, index),
                    RecordBatches.getMaxTimestamp(buffer, index),
                    RecordBatches.getProducerId(buffer, index),
                    RecordBatches.getProducerEpoch(buffer, index),
                    RecordBatches.getBaseSequence(buffer, index)));
        }

        private void printRecord(DecodedRecord record) {
            printRow(new RecordRow(
                    topicId,
                    partitionId.index(),
                    record.offset(),
                    record.timestampMs(),
                    formatBytes(record.key()),
                    formatBytes(record.value()),
                    record.headers().stream()
                            .map(header -> new HeaderRow(header.key(), formatBytes(header.value())))
                            .toList()));
        }
    }
}
