package io.runflat.controller.protocol;

import io.runflat.common.codec.MessageCodec;
import io.runflat.common.codec.WireTag;

/** A message to the request service of a controller. */
public sealed interface ClientMessage {
    MessageCodec<ClientMessage> CODEC = MessageCodec.create(ClientMessage.class);

    /** {@code knownVersion} is the highest metadata version that the sender has seen. */
    @WireTag(1)
    record Request(long correlationId, long formationId, long knownVersion, ControllerRequest<?> body)
            implements ClientMessage {}

    /** Asks for all committed metadata after {@code version}, now and in the future. */
    @WireTag(2)
    record Subscription(long formationId, long version) implements ClientMessage {}

    @WireTag(3)
    record Ping() implements ClientMessage {}

    /** Answers each {@link ControllerMessage.ItemFragment}, and allows the controller to send one more. */
    @WireTag(4)
    record FragmentAcknowledgement() implements ClientMessage {}
}
