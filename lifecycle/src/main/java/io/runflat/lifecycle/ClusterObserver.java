package io.runflat.lifecycle;

import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerMessage;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.metadata.ClusterImage;
import io.runflat.transport.Transport;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Follows the metadata and the controllers' roles for a process that is not a broker. Thread-safe. */
public final class ClusterObserver {
    private final ControllerClient client;
    private final Map<Integer, ControllerStatus> statuses = new ConcurrentHashMap<>();
    private volatile ClusterImage image = ClusterImage.EMPTY;

    public ClusterObserver(SortedMap<Integer, Endpoint> controllers, EventLoop loop, Transport transport) {
        this.client = new ControllerClient(controllers, loop, transport, new Member());
    }

    /** The caller starts and closes it. */
    public ControllerClient getClient() {
        return client;
    }

    public ClusterImage getImage() {
        return image;
    }

    /** Returns null while that controller is not connected. */
    public @Nullable ControllerStatus findStatus(int nodeId) {
        return statuses.get(nodeId);
    }

    private final class Member implements ClusterMember {
        private final CommittedMetadata metadata = new CommittedMetadata();
        private long formationId;

        @Override
        public void onControllerStatus(int nodeId, @Nullable ControllerStatus status) {
            statuses.compute(nodeId, (_, _) -> status);
        }

        @Override
        public boolean acceptController(int nodeId, ControllerStatus status) {
            if (formationId == 0) {
                formationId = status.formationId();
            }
            return status.formationId() == formationId;
        }

        @Override
        public long getKnownVersion() {
            return metadata.getVersion();
        }

        @Override
        public ClientMessage.Subscription createSubscription() {
            return new ClientMessage.Subscription(formationId, metadata.getVersion());
        }

        @Override
        public void onMetadataUpdate(ControllerMessage.MetadataUpdate update) {
            update.applyTo(metadata);
            image = metadata.createImage();
        }
    }
}
