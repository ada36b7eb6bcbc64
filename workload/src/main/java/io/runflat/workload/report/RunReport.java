package io.runflat.workload.report;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import io.runflat.local.CommandException;
import io.runflat.local.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The result of one run or shard; its components are the JSON output.
 *
 * @param measurements absent after a violation, since a wrong answer has no latency
 * @param brokerCpuSeconds summed over the brokers in the measured period; known only for a local cluster
 * @param diskBytesPerStoredByte bytes written to the brokers' devices per replicated value byte; only with loop disks
 */
public record RunReport(
        int formatVersion,
        Load load,
        List<Integer> shardIndexes,
        Verdict verdict,
        Traffic traffic,
        @Nullable Measurements measurements,
        @Nullable Double brokerCpuSeconds,
        @Nullable Double diskBytesPerStoredByte) {
    public static final int FORMAT_VERSION = 1;

    private static final Gson JSON =
            new GsonBuilder().setPrettyPrinting().disableHtmlEscaping().create();

    /** The requested load, in total over all shards. */
    public record Load(
            String workload,
            long rate,
            int recordSize,
            int partitionCount,
            int groupCount,
            long durationSeconds,
            int shardCount) {}

    public static RunReport readReport(Path file) {
        try {
            RunReport report = JSON.fromJson(Files.readString(file), RunReport.class);
            if (report == null || report.formatVersion != FORMAT_VERSION || !report.isComplete()) {
                throw new CommandException(file + " is not a run report of format version " + FORMAT_VERSION);
            }
            return report;
        } catch (IOException | JsonParseException e) {
            throw new CommandException("Cannot read a run report from " + file, e);
        }
    }

    /** Merges the reports of all shards of a run. A missing shard is an error, because it could hide a violation. */
    public static RunReport mergeShards(List<RunReport> shards) {
        Load load = shards.getFirst().load;
        for (RunReport shard : shards) {
            if (!shard.load.equals(load)) {
                throw new CommandException("The reports are from different runs: " + load + " and " + shard.load);
            }
        }
        List<Integer> indexes = shards.stream()
                .flatMap(shard -> shard.shardIndexes.stream())
                .sorted()
                .toList();
        if (!indexes.equals(IntStream.range(0, load.shardCount()).boxed().toList())) {
            throw new CommandException(
                    "Expected each of the shards 0 to " + (load.shardCount() - 1) + " once, but got " + indexes);
        }
        return shards.stream()
                .reduce((left, right) -> new RunReport(
                        FORMAT_VERSION,
                        load,
                        indexes,
                        left.verdict.mergeWith(right.verdict),
                        left.traffic.mergeWith(right.traffic),
                        left.measurements == null || right.measurements == null
                                ? null
                                : left.measurements.mergeWith(right.measurements),
                        null,
                        null))
                .orElseThrow();
    }

    public RunReport withDiskBytesPerStoredByte(double ratio) {
        return new RunReport(
                formatVersion, load, shardIndexes, verdict, traffic, measurements, brokerCpuSeconds, ratio);
    }

    public void writeReport(Path file) {
        LocalFiles.replaceFile(file, JSON.toJson(this) + "\n");
    }

    public @Nullable Double computeBrokerCpuMicrosPerMessage() {
        return brokerCpuSeconds == null || measurements == null || measurements.countAcknowledged() == 0
                ? null
                : brokerCpuSeconds * 1e6 / measurements.countAcknowledged();
    }

    /** The JSON parser leaves absent components null. */
    private boolean isComplete() {
        return load != null && shardIndexes != null && verdict != null && traffic != null;
    }
}
