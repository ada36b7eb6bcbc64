package io.runflat.lifecycle;

import io.runflat.common.Clock;
import io.runflat.common.CodeProbes;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.VersionStamp;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.metadata.ClusterVersion;
import io.runflat.storage.DataDirectory;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a broker from following metadata that does not describe its data, since it would delete that data as strays.
 */
final class ControllerVerifier {
    /** A deposed controller of release 0.3.0 rejects newer metadata too, so that is reported only once it lasts. */
    private static final long REPORT_INTERVAL_MS = 5_000;

    private final BrokerIdentity identity;
    private final BrokerDirectories directories;
    private final Clock clock;
    private final Consumer<String> onRejection;
    private final CommittedMetadata metadata;
    private final List<VersionStamp> storedStamps;
    private final long storedVersion;
    private long formationId;
    private long controllerVersion;
    private @Nullable Long nextReportMs;

    ControllerVerifier(
            BrokerIdentity identity,
            BrokerDirectories directories,
            CommittedMetadata metadata,
            Clock clock,
            Consumer<String> onRejection) {
        this.identity = identity;
        this.directories = directories;
        this.clock = clock;
        this.onRejection = onRejection;
        this.metadata = metadata;
        this.storedStamps = directories.getStamps();
        this.storedVersion =
                storedStamps.stream().mapToLong(VersionStamp::version).max().orElse(0);
        this.formationId = directories.getFormationId();
    }

    /** The formation of the directories; for empty ones, that of the first accepted controller; before that, 0. */
    long getFormationId() {
        return formationId;
    }

    /** The highest metadata version that this process has received, or that a directory had when it started. */
    long getKnownVersion() {
        return Math.max(metadata.getVersion(), storedVersion);
    }

    /**
     * Returns the versions that a controller's history must contain. Once this process has received the stored version
     * from a controller that accepted it, that version no longer needs a retained term.
     */
    Heartbeat.BrokerHistory createHistory() {
        return new Heartbeat.BrokerHistory(
                identity.brokerId(),
                Stream.concat(storedStamps.stream(), Stream.of(metadata.getStamp()))
                        .toList(),
                Math.max(
                        identity.acceptedMetadataVersion(), metadata.getVersion() >= storedVersion ? storedVersion : 0),
                directories.getDurableVersion());
    }

    /** An unsupported cluster version may be outdated, because a controller reuses a snapshot for several versions. */
    boolean isClusterVersionKnown() {
        return metadata.getState().getClusterVersion() >= ClusterVersion.OLDEST_SUPPORTED
                || metadata.getVersion() >= controllerVersion;
    }

    boolean acceptController(int nodeId, ControllerStatus status) {
        String mismatch = findMismatch(status);
        if (mismatch == null && status.historyRejection() == null && status.metadataVersion() >= storedVersion) {
            formationId = status.formationId();
            controllerVersion = status.metadataVersion();
            nextReportMs = null;
            return true;
        }
        CodeProbes.recordHit("controller.refused_by_broker");
        long nowMs = clock.getMonotonicMs();
        if (nextReportMs == null) {
            nextReportMs = mismatch == null ? nowMs + REPORT_INTERVAL_MS : nowMs;
        }
        if (nowMs >= nextReportMs) {
            nextReportMs = nowMs + REPORT_INTERVAL_MS;
            String reason = mismatch != null ? mismatch : describeHistoryRejection(status);
            onRejection.accept("Refusing controller " + nodeId + ": " + reason + ". No data was deleted.");
        }
        return false;
    }

    private String describeHistoryRejection(ControllerStatus status) {
        if (status.historyRejection() == ControllerStatus.HistoryRejection.UNVERIFIABLE) {
            return "log.dirs were written at a metadata version that is too many terms old for it to verify. If no"
                    + " controller was restored from an old disk since then, start this broker with"
                    + " accepted.unverified.metadata.version=" + getKnownVersion()
                    + ". See docs/operations/controller-quorum.md";
        }
        return "it has metadata version " + status.metadataVersion() + ", but log.dirs were written at version "
                + getKnownVersion()
                + ", with entries that it lacks; the controllers may have been restored from old disks. See docs/operations/controller-quorum.md";
    }

    private @Nullable String findMismatch(ControllerStatus status) {
        if (!status.clusterId().equals(identity.clusterId())) {
            return "it has cluster.id=" + status.clusterId() + ", but this broker has cluster.id="
                    + identity.clusterId();
        }
        DataDirectory directory = directories.findDirectoryOfOtherFormation(status.formationId());
        long ownFormationId = directory == null ? formationId : directory.getFormationId();
        if (ownFormationId == DataDirectory.NO_FORMATION_ID || ownFormationId == status.formationId()) {
            return null;
        }
        return "it has formation ID " + Long.toHexString(status.formationId()) + ", but "
                + (directory == null ? "this broker" : "directory " + directory.getPath()) + " has formation ID "
                + Long.toHexString(ownFormationId) + "; the controllers' disks may have been wiped";
    }
}
