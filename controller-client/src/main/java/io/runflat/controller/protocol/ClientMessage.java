package io.runflat.controller.protocol;

import io.runflat.common.codec.MessageCodec;
import io.runflat.common.codec.WireTag;
import org.jspecify.annotations.Nullable;

/** A message to the request service of a controller. */
public sealed interface ClientMessage {
    MessageCodec<ClientMessage> CODEC = MessageCodec.create(ClientMessage.class);

    /**
     * @param knownVersion the highest metadata version that the sender has seen
     * @param ageMs for how long a client's request has waited in the forwarding broker. Null for other requests, and from
     *     releases up to 0.2.0.
     */
    @WireTag(1)
    record Request(
            long correlationId,
            long formationId,
            long knownVersion,
            ControllerRequest<?> body,
            @Nullable Integer ageMs) implements ClientMessage {}

    /** Asks for all committed metadata after {@code version}, now and in the future. */
    @WireTag(2)
    record Subscription(long formationId, long version) implements ClientMessage {}

    @WireTag(3)
    record Ping() implements ClientMessage {}

    /** Answers each {@link ControllerMessage.ItemFragment}, and allows the controller to send one more. */
    @WireTag(4)
    record FragmentAcknowledgement() implements ClientMessage {}
}
