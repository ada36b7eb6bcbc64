package io.runflat.control.protocol;

import io.runflat.common.codec.MessageCodec;
import org.jspecify.annotations.Nullable;

/**
 * A broker's request to a peer, which measures their link.
 *
 * @param sendTimeNanos on the sender's monotonic clock
 * @param padding ignored by the peer. It tests whether the link carries packets of the size that replication sends.
 * @param hasSeenDelay whether the sender has recently measured a delay, which makes the peer probe at its full rate;
 *     null from release 0.3.0
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record PeerProbe(
        int brokerId,
        long sendTimeNanos,
        byte @Nullable [] padding,
        @Nullable Boolean hasSeenDelay) {
    public static final MessageCodec<PeerProbe> CODEC = MessageCodec.create(PeerProbe.class);

    /**
     * Release 0.3.0 appends a further component, so none can be added while that release is supported.
     *
     * @param senderFenced whether the probe's sender is fenced or unknown at the responder's {@code metadataVersion}
     */
    public record Response(
            long formationId,
            int brokerId,
            long requestTimeNanos,
            long wallClockMs,
            long metadataVersion,
            boolean senderFenced) {
        public static final MessageCodec<Response> CODEC = MessageCodec.create(Response.class);
    }
}
