package io.runflat.controller.protocol;

import io.runflat.common.codec.MessageCodec;

/** A broker's request to a peer, which measures their link. {@code sendTimeNanos} is on the sender's monotonic clock. */
public record PeerProbe(int brokerId, long sendTimeNanos) {
    public static final MessageCodec<PeerProbe> CODEC = MessageCodec.create(PeerProbe.class);

    /** @param senderFenced whether the probe's sender is fenced or unknown at the responder's {@code metadataVersion} */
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
