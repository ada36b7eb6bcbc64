package io.runflat.controller.raft;

import io.runflat.control.log.LogSummary;
import io.runflat.control.log.MetadataLog.BrokerReport;
import io.runflat.control.log.MetadataLog.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the brokers' reports confirm that a log is complete. A decision that only a bare majority of the
 * controllers has takes effect once half of the registered brokers store its version, so more than half must report.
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
                        Positions.getHigher(first.position(), second.position())));
    }

    /** Returns the highest entry that a broker of the formation of {@code member} has received. */
    Position getHighestPosition(MemberStatus member) {
        return listReports(member.summary()).stream()
                .map(BrokerReport::position)
                .reduce(Position.NONE, Positions::getHigher);
    }

    /**
     * Returns what is missing, or null if the reports confirm the log of {@code member}: no broker is ahead of it, and
     * more than half of its registered brokers have reported.
     */
    @Nullable
    String findMissingConfirmation(MemberStatus member) {
        LogSummary summary = member.summary();
        if (summary == null || summary.brokerIds().isEmpty()) {
            return reports.isEmpty() ? "a report from a broker" : findBrokerAhead(member);
        }
        String brokerAhead = findBrokerAhead(member);
        List<Integer> reportingIds =
                listReports(summary).stream().map(BrokerReport::brokerId).toList();
        List<Integer> missingIds = summary.brokerIds().stream()
                .filter(brokerId -> !reportingIds.contains(brokerId))
                .toList();
        boolean hasEnoughReports = 2 * missingIds.size() < summary.brokerIds().size();
        return brokerAhead != null || hasEnoughReports
                ? brokerAhead
                : "reports from more than half of the " + summary.brokerIds().size() + " registered brokers; brokers "
                        + missingIds + " have not reported with their data";
    }

    private @Nullable String findBrokerAhead(MemberStatus member) {
        LogSummary summary = member.summary();
        if (summary == null) {
            return null;
        }
        // Each entry that a running member of release 0.3.0 has not applied adds at most one version.
        long summarizedIndex =
                Math.max(summary.position().index(), member.appliedPosition().index());
        long lastVersion = summary.version() + Math.max(0, member.lastPosition().index() - summarizedIndex);
        return listReports(summary).stream()
                .filter(report -> report.version() > lastVersion)
                .findFirst()
                .map(report -> "a controller with metadata version " + report.version() + ", which broker "
                        + report.brokerId() + " has applied; the answering controllers end at version " + lastVersion)
                .orElse(null);
    }

    private List<BrokerReport> listReports(@Nullable LogSummary summary) {
        return reports.values().stream()
                .filter(report ->
                        summary == null || summary.version() == 0 || report.formationId() == summary.formationId())
                .toList();
    }
}
