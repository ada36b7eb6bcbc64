package io.runflat.control.protocol;

import io.runflat.common.WireTag;
import io.runflat.common.audit.Caller;
import io.runflat.common.codec.MessageCodec;
import org.jspecify.annotations.Nullable;

/** A message to the request service of a controller. */
public sealed interface ClientMessage {
    MessageCodec<ClientMessage> CODEC = MessageCodec.create(ClientMessage.class);

    /**
     * @param knownVersion the highest metadata version that the sender has seen. A forwarding broker has compared the
     *     request with the admin changes up to it
     * @param age null unless a broker forwards a client's request, and from releases up to 0.2.0
     * @param caller the client of a forwarded request, for the audit log; null from releases up to 0.3.0
     */
    @WireTag(1)
    record Request(
            long correlationId,
            long formationId,
            long knownVersion,
            ControllerRequest<?> body,
            @Nullable RequestAge age,
            @Nullable Caller caller)
            implements ClientMessage {
        public Request(
                long correlationId,
                long formationId,
                long knownVersion,
                ControllerRequest<?> body,
                @Nullable RequestAge age) {
            this(correlationId, formationId, knownVersion, body, age, null);
        }
    }

    /**
     * The bounds of the time since a client's request reached the forwarding broker's socket.
     *
     * @param connectionId equal for the requests of one client connection, which the broker forwards in order
     * @param sendTimeMs unused; only release 0.3.0 sets it
     * @param laterChangeTerm set only by release 0.3.0, if any admin change followed the client's possible timeout
     */
    record RequestAge(
            int minMs,
            int maxMs,
            long connectionId,
            @Nullable Long sendTimeMs,
            @Nullable Long laterChangeTerm) {}

    /** Asks for all committed metadata after {@code version}, now and in the future. */
    @WireTag(2)
    record Subscription(long formationId, long version) implements ClientMessage {}

    @WireTag(3)
    record Ping() implements ClientMessage {}

    /** Answers each {@link ControllerMessage.ItemFragment}, and allows the controller to send one more. */
    @WireTag(4)
    record FragmentAcknowledgement() implements ClientMessage {}
}
