package io.runflat.workload.load;

import io.runflat.local.CommandException;
import io.runflat.local.Units;
import io.runflat.local.Waits;
import io.runflat.workload.history.FinalChecks;
import io.runflat.workload.history.History;
import io.runflat.workload.history.HistoryFile;
import io.runflat.workload.history.ReadProgress;
import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.history.Violations;
import io.runflat.workload.report.Verdict;
import java.nio.file.Path;
import java.util.stream.IntStream;

/** Compares what a cluster holds now with a history whose producers and groups have stopped. */
public final class HistoryVerifier {
    private final Clients clients;
    private final TopicAdmin admin;
    private final History history;
    private final FinalChecks checks;
    private final int partitionCount;
    private long readBackCount;

    HistoryVerifier(Clients clients, TopicAdmin admin, History history) {
        this.clients = clients;
        this.admin = admin;
        this.history = history;
        this.checks = new FinalChecks(history);
        this.partitionCount = history.getSettings().partitionCount();
    }

    /** Checks a saved history against the cluster, for example after all its nodes were restarted. */
    public static Verdict verifyHistoryFile(Path file, String bootstrapServers, ClientOptions options) {
        options.validateOptions();
        History history = HistoryFile.loadHistory(file);
        Clients clients = new Clients(bootstrapServers, options);
        try (TopicAdmin admin = new TopicAdmin(clients, history.getSettings())) {
            return new HistoryVerifier(clients, admin, history).verifyHistory(true);
        }
    }

    Verdict verifyHistory(boolean readsRecords) {
        Violations violations = history.getViolations();
        try {
            checkLogs(readsRecords);
            history.getGroups().forEach(this::checkCommittedOffsets);
        } catch (CommandException e) {
            violations.addViolation(ViolationKind.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
        long legalDuplicateCount = IntStream.range(0, partitionCount)
                .mapToLong(checks::checkSequences)
                .sum();
        return new Verdict(violations.getCounts(), violations.getExamples(), readBackCount, legalDuplicateCount);
    }

    private void checkLogs(boolean readsRecords) {
        long[] startOffsets = admin.fetchStartOffsets();
        long[] endOffsets = admin.fetchEndOffsets();
        for (int partition = 0; partition < partitionCount; partition++) {
            checks.checkLogBounds(partition, startOffsets[partition], endOffsets[partition]);
        }
        if (readsRecords) {
            readRecordsBack(startOffsets, endOffsets);
        }
        long[] laterStartOffsets = admin.fetchStartOffsets();
        for (int partition = 0; partition < partitionCount; partition++) {
            checks.checkSkippedRecords(partition, laterStartOffsets[partition]);
        }
    }

    private void readRecordsBack(long[] startOffsets, long[] endOffsets) {
        LogReader reader = new LogReader("read-back", clients, history, startOffsets, endOffsets);
        try (reader) {
            reader.startReading(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4), Units.MIB);
            Waits.waitUntilZero(clients.getTimeout(), reader::countRemaining);
        }
        readBackCount = reader.getRecordCount();
        long unreadCount = reader.countUnread(admin.fetchStartOffsets());
        if (unreadCount > 0) {
            throw new CommandException("the read-back makes no progress with " + unreadCount
                    + " records unread. Client errors: " + clients.getErrors());
        }
    }

    private void checkCommittedOffsets(ReadProgress group) {
        long[] storedOffsets = admin.fetchCommittedOffsets(group.getName());
        for (int partition = 0; partition < partitionCount; partition++) {
            checks.checkCommittedOffset(group, partition, storedOffsets[partition]);
        }
    }
}
