package io.runflat.controller.client;

import io.runflat.common.EventLoop;
import io.runflat.controller.log.CommittedMetadata;
import io.runflat.metadata.ClusterImage;
import java.util.List;

/**
 * Passes images to the listeners, one at a time: entries that arrive while one is being applied go into the next.
 * Belongs to the control loop.
 */
final class ImagePublisher {
    private final EventLoop loop;
    private final CommittedMetadata metadata;
    private final BrokerDirectories directories;
    private final Runnable onImageApplied;
    private List<MetadataListener> listeners = List.of();
    private boolean applying;
    private volatile ClusterImage appliedImage = ClusterImage.EMPTY;

    ImagePublisher(EventLoop loop, CommittedMetadata metadata, BrokerDirectories directories, Runnable onImageApplied) {
        this.loop = loop;
        this.metadata = metadata;
        this.directories = directories;
        this.onImageApplied = onImageApplied;
    }

    void setListeners(List<MetadataListener> listeners) {
        this.listeners = List.copyOf(listeners);
    }

    /** Thread-safe. */
    ClusterImage getAppliedImage() {
        return appliedImage;
    }

    void publishIfNewer() {
        if (applying || metadata.getVersion() <= appliedImage.version()) {
            return;
        }
        applying = true;
        ClusterImage image = metadata.createImage();
        directories.recordMetadataVersion(image.version());
        Runnable countDown = new Countdown(listeners.size() + 1, () -> {
            applying = false;
            appliedImage = image;
            onImageApplied.run();
        });
        listeners.forEach(listener -> listener.applyImage(image, () -> loop.execute(countDown)));
        loop.execute(countDown);
    }
}
