package io.runflat.control.protocol;

import io.runflat.common.codec.MessageCodec;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.log.VersionStamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sent to every controller, active or not. Never written to the log.
 *
 * @param formationId the formation that the sender belongs to, or 0
 * @param knownVersion the highest metadata version that the sender or one of its directories has seen
 * @param broker present once the sender is a registered broker
 * @param sendTimeNanos on the sender's monotonic clock
 * @param history present if the sender is a broker, registered or not, from protocol version 3
 * @param padding ignored by the controller. It tests whether the link carries packets of the size that requests have.
 * @param fragmentBytes what the sender has received of the next metadata item, if that is fragmented
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Heartbeat(
        long formationId,
        long knownVersion,
        @Nullable BrokerStatus broker,
        long sendTimeNanos,
        @Nullable BrokerHistory history,
        byte @Nullable [] padding,
        @Nullable Integer fragmentBytes) {
    public static final MessageCodec<Heartbeat> CODEC = MessageCodec.create(Heartbeat.class);

    public Heartbeat(long formationId, long knownVersion, @Nullable BrokerStatus broker, long sendTimeNanos) {
        this(formationId, knownVersion, broker, sendTimeNanos, null);
    }

    public Heartbeat(
            long formationId,
            long knownVersion,
            @Nullable BrokerStatus broker,
            long sendTimeNanos,
            @Nullable BrokerHistory history) {
        this(formationId, knownVersion, broker, sendTimeNanos, history, null, null);
    }

    public Heartbeat withFragmentBytes(int byteCount) {
        return new Heartbeat(formationId, knownVersion, broker, sendTimeNanos, history, padding, byteCount);
    }

    /**
     * @param stamps the latest metadata that the process has received, and that each directory had at its start
     * @param acceptedVersion the stamps up to this version are accepted if their terms are too old to verify; null from
     *     release 0.3.0
     * @param durableVersion the version that every healthy directory would report after a restart; null from release
     *     0.3.0
     */
    public record BrokerHistory(
            int brokerId,
            List<VersionStamp> stamps,
            @Nullable Long acceptedVersion,
            @Nullable Long durableVersion) {}

    /**
     * @param position the last entry of the metadata log that the broker has received
     * @param appliedVersion the last image that is in effect, or 0 while the broker starts
     * @param bootstrapUser {@code sasl.bootstrap.user}
     */
    public record BrokerStatus(
            int brokerId,
            long brokerEpoch,
            MetadataLog.Position position,
            long appliedVersion,
            boolean shuttingDown,
            List<DirectoryStatus> directories,
            @Nullable HealthReport health,
            @Nullable String bootstrapUser) {
        public BrokerStatus(
                int brokerId,
                long brokerEpoch,
                MetadataLog.Position position,
                long appliedVersion,
                boolean shuttingDown,
                List<DirectoryStatus> directories,
                @Nullable HealthReport health) {
            this(brokerId, brokerEpoch, position, appliedVersion, shuttingDown, directories, health, null);
        }
    }
}
