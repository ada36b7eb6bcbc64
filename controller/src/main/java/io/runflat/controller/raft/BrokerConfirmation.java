package io.runflat.controller.raft;

import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataLog.BrokerReport;
import io.runflat.control.log.MetadataLog.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the brokers' reports confirm that a log is complete. A decision that only a bare majority of the
 * controllers has takes effect once half of the registered brokers store its version, so more than half must report.
 * The log's tail may be uncommitted, so neither its versions nor its registered brokers are evidence.
 */
final class BrokerConfirmation {
    private record Sender(int brokerId, long formationId) {}

    private final Map<Sender, BrokerReport> reports = new HashMap<>();

    /** Keeps the highest values: a restart can lower them, but what a broker once applied was committed. */
    void addReport(BrokerReport report) {
        reports.merge(
                new Sender(report.brokerId(), report.formationId()),
                report,
                (first, second) -> new BrokerReport(
                        first.brokerId(),
                        first.formationId(),
                        Math.max(first.version(), second.version()),
                        Positions.getHigher(first.position(), second.position()),
                        second.version() >= first.version() ? second.stamps() : first.stamps()));
    }

    /** Returns the highest entry that a broker of the formation of {@code member} has received. */
    Position getHighestPosition(MemberStatus member) {
        return listReports(member.summary()).stream()
                .map(BrokerReport::position)
                .reduce(Position.NONE, Positions::getHigher);
    }

    /**
     * Returns what is missing, or null if the reports confirm the log of {@code member}: it has every entry that a
     * broker has, and more than half of each of its {@linkplain LogSummary#listWitnessSets sets of brokers} have
     * reported.
     */
    @Nullable
    String findMissingConfirmation(MemberStatus member) {
        LogSummary summary = member.summary();
        if (reports.isEmpty() && (summary == null || summary.brokerIds().isEmpty())) {
            return "a report from a broker";
        }
        if (summary == null) {
            return null;
        }
        return findMissingEntry(member, summary)
                .or(() -> findMissingReports(summary))
                .orElse(null);
    }

    private Optional<String> findMissingEntry(MemberStatus member, LogSummary summary) {
        // Each entry that a running member of release 0.3.0 has not applied adds at most one version.
        long summarizedIndex =
                Math.max(summary.position().index(), member.appliedPosition().index());
        long lastVersion = summary.version() + Math.max(0, member.lastPosition().index() - summarizedIndex);
        return listReports(summary).stream()
                .filter(report -> report.version() > lastVersion || hasStampOfAnotherTerm(report, summary))
                .findFirst()
                .map(report -> "a controller with metadata version " + report.version() + ", which broker "
                        + report.brokerId() + " has applied; the answering controllers "
                        + (report.version() > lastVersion
                                ? "end at version " + lastVersion
                                : "have entries of another term"));
    }

    private static boolean hasStampOfAnotherTerm(BrokerReport report, LogSummary summary) {
        return report.stamps().stream()
                .anyMatch(stamp -> stamp.version() <= summary.version()
                        && !summary.history().containsStamp(stamp, summary.version()));
    }

    /** An empty set witnesses nothing, so it needs no reports. */
    private Optional<String> findMissingReports(LogSummary summary) {
        List<Integer> reportingIds =
                listReports(summary).stream().map(BrokerReport::brokerId).toList();
        for (List<Integer> brokerIds : summary.listWitnessSets()) {
            List<Integer> missingIds = brokerIds.stream()
                    .filter(brokerId -> !reportingIds.contains(brokerId))
                    .toList();
            if (!brokerIds.isEmpty() && 2 * missingIds.size() >= brokerIds.size()) {
                return Optional.of("reports from more than half of the " + brokerIds.size()
                        + " registered brokers; brokers " + missingIds + " have not reported with their data");
            }
        }
        return Optional.empty();
    }

    private List<BrokerReport> listReports(@Nullable LogSummary summary) {
        return reports.values().stream()
                .filter(report ->
                        summary == null || summary.version() == 0 || report.formationId() == summary.formationId())
                .toList();
    }
}
