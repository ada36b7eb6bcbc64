package io.runflat.lifecycle;

import io.runflat.control.ordering.ChangeHistory;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerMessage;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.control.protocol.RequestOrigin;
import org.jspecify.annotations.Nullable;

/** What a broker adds to a {@link ControllerClient}. A member that sends admin requests must follow the metadata. */
public interface ClusterMember {
    default Heartbeat createHeartbeat() {
        return new Heartbeat(0, 0, null, 0);
    }

    /** Called for each status of any controller, and with null when its connection ends. */
    default void onControllerStatus(int nodeId, @Nullable ControllerStatus status) {}

    /** Called for each status of a controller that leads the log. Returns whether that controller may be used. */
    default boolean acceptController(int nodeId, ControllerStatus status) {
        return true;
    }

    /** Returns the highest metadata version that this process or one of its directories has seen. */
    default long getKnownVersion() {
        return 0;
    }

    /** Returns whether the metadata has shown this broker as fenced at or after the monotonic {@code timeNanos}. */
    default boolean wasFencedSince(long timeNanos) {
        return false;
    }

    /** Compares a client's request with the admin changes up to {@link #getKnownVersion}. */
    default ChangeHistory.Decision decideRequest(ControllerRequest<?> request, RequestOrigin origin) {
        return ChangeHistory.Decision.APPLY;
    }

    default ClientMessage.@Nullable Subscription createSubscription() {
        return null;
    }

    default void onMetadataUpdate(ControllerMessage.MetadataUpdate update) {}

    /** Called with the highest version of the subscribed metadata that may take effect. */
    default void onWitnessedVersion(long version) {}

    /** Called every {@link ControllerLink#TICK_MS}. */
    default void onTick() {}
}
