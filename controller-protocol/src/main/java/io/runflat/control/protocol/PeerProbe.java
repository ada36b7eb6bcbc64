package io.runflat.control.protocol;

import io.runflat.common.ClockStep;
import io.runflat.common.codec.MessageCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A broker's request to a peer, which measures their link.
 *
 * @param sendTimeNanos on the sender's monotonic clock
 * @param padding ignored by the peer. It tests whether the link carries packets of the size that replication sends.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record PeerProbe(int brokerId, long sendTimeNanos, byte @Nullable [] padding) {
    public static final MessageCodec<PeerProbe> CODEC = MessageCodec.create(PeerProbe.class);

    /**
     * @param senderFenced whether the probe's sender is fenced or unknown at the responder's {@code metadataVersion}
     * @param clockSteps null if the responder knows none, and from releases up to 0.2.0
     */
    public record Response(
            long formationId,
            int brokerId,
            long requestTimeNanos,
            long wallClockMs,
            long metadataVersion,
            boolean senderFenced,
            @Nullable List<ClockStep> clockSteps) {
        public static final MessageCodec<Response> CODEC = MessageCodec.create(Response.class);
    }
}
