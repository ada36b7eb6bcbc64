package io.runflat.cli.operator;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.local.Units;
import io.runflat.storage.BatchVisitor;
import io.runflat.storage.directory.DirectoryInspection;
import io.runflat.storage.log.InspectedLog;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
        name = "verify",
        description = "Check the identity, the checkpoint, the WAL, and the checksum, offset and epoch of every batch.",
        exitCodeListHeading = OperatorCommand.EXIT_CODE_HEADING,
        exitCodeList = {
            "0:Intact",
            OperatorCommand.FAILURE_DESCRIPTION,
            OperatorCommand.USAGE_DESCRIPTION,
            "3:Damaged or incomplete"
        })
final class VerifyCommand extends OperatorCommand {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

    @Mixin
    DirectoryOptions directory;

    private final List<CorruptRange> corruptRanges = new ArrayList<>();
    private final List<AbsentRangeReport> absentRanges = new ArrayList<>();
    private long totalBytes;
    private long verifiedBytes;
    private long batchCount;
    private long recordCount;
    private long lastProgressNanos;

    record Result(
            boolean intact,
            String directoryId,
            int logCount,
            long batchCount,
            long recordCount,
            long verifiedBytes,
            List<String> damagedParts,
            List<CorruptRange> corruptRanges,
            List<AbsentRangeReport> absentRanges) {
        String describeState() {
            if (intact) {
                return "intact";
            }
            return damagedParts.isEmpty() && corruptRanges.isEmpty() ? "incomplete" : "damaged";
        }
    }

    @Override
    int runCommand() throws IOException {
        DirectoryInspection inspection = directory.inspectDirectory();
        List<InspectedLog> logs = directory.selectLogs(inspection);
        totalBytes = logs.stream().mapToLong(InspectedLog::getSizeBytes).sum();
        lastProgressNanos = System.nanoTime();
        for (InspectedLog log : logs) {
            log.visitBatches(0, new Counter(log.getPartitionId()));
        }
        List<String> damagedParts = DirectoryOptions.listDamagedParts(inspection);
        Result result = new Result(
                damagedParts.isEmpty() && corruptRanges.isEmpty() && absentRanges.isEmpty(),
                inspection.directoryId().toString(),
                logs.size(),
                batchCount,
                recordCount,
                verifiedBytes,
                damagedParts,
                corruptRanges,
                absentRanges);
        printResult(result, output -> printText(result, output));
        return result.intact() ? ExitCode.OK : NEGATIVE_EXIT_CODE;
    }

    private void printText(Result result, PrintWriter output) {
        output.printf(
                "%s is %s: verified %d logs, %d batches, %d records, %d bytes%n",
                directory.path, result.describeState(), result.logCount(), batchCount, recordCount, verifiedBytes);
        if (!result.damagedParts().isEmpty()) {
            output.println("Synced data is lost in " + result.damagedParts()
                    + ". At its next start the broker keeps what is readable and fetches the rest from its peers.");
        }
        if (!corruptRanges.isEmpty()) {
            printItems(output, corruptRanges);
            output.println("The broker repairs a corrupt range from its peers when a read or its scrub finds it.");
        }
        if (!absentRanges.isEmpty()) {
            printItems(output, absentRanges);
            output.println("The broker has not copied these ranges from its peers yet.");
        }
    }

    private final class Counter implements BatchVisitor {
        private final PartitionId partitionId;

        Counter(PartitionId partitionId) {
            this.partitionId = partitionId;
        }

        @Override
        public boolean visitBatch(ByteBuf buffer, int index) {
            batchCount++;
            recordCount += RecordBatches.getRecordCount(buffer, index);
            verifiedBytes += RecordBatches.getSize(buffer, index);
            if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL.toNanos()) {
                lastProgressNanos = System.nanoTime();
                printProgress("Verified " + verifiedBytes / Units.MIB + " of " + totalBytes / Units.MIB + " MiB");
            }
            return true;
        }

        @Override
        public void visitCorruptRange(long startOffset, long endOffset) {
            corruptRanges.add(new CorruptRange(partitionId, startOffset, endOffset));
        }

        @Override
        public void visitAbsentRange(long startOffset, long endOffset) {
            absentRanges.add(new AbsentRangeReport(partitionId, startOffset, endOffset));
        }
    }
}
