package io.runflat.lifecycle;

import io.runflat.common.ClusterClock;
import io.runflat.common.EventLoop;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.metadata.ClusterImage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Passes images to the listeners, one at a time: entries that arrive while one is being applied go into the next. An
 * image waits until it is {@linkplain CommittedMetadata#getWitnessedVersion witnessed}. Belongs to the control loop.
 */
final class ImagePublisher {
    private final EventLoop loop;
    private final CommittedMetadata metadata;
    private final BrokerDirectories directories;
    private final KnownBrokers knownBrokers;
    private final ClusterClock clusterClock;
    private final Runnable onImageApplied;
    private final Runnable onStampDurable;
    private List<MetadataListener> listeners = List.of();
    private @Nullable ClusterImage nextImage;
    private boolean applying;
    private volatile long leaseExpiryNanos;
    private ControllerStatus.@Nullable Lease pendingLease;
    private volatile ClusterImage appliedImage = ClusterImage.EMPTY;

    ImagePublisher(
            EventLoop loop,
            CommittedMetadata metadata,
            BrokerDirectories directories,
            ClusterClock clusterClock,
            Runnable onImageApplied,
            Runnable onStampDurable) {
        this.loop = loop;
        this.metadata = metadata;
        this.directories = directories;
        this.knownBrokers = new KnownBrokers(directories);
        this.clusterClock = clusterClock;
        this.onImageApplied = onImageApplied;
        this.onStampDurable = onStampDurable;
        this.leaseExpiryNanos = loop.getClock().getMonotonicNanos();
    }

    void setListeners(List<MetadataListener> listeners) {
        this.listeners = List.copyOf(listeners);
    }

    /** Thread-safe. */
    ClusterImage getAppliedImage() {
        return appliedImage;
    }

    /** Thread-safe. */
    boolean hasLease() {
        return loop.getClock().getMonotonicNanos() - leaseExpiryNanos < 0;
    }

    void publishIfNewer() {
        if (applying || metadata.getVersion() <= appliedImage.version()) {
            return;
        }
        ClusterImage image = prepareNextImage();
        if (!isWitnessed(image.version())) {
            return;
        }
        nextImage = null;
        applying = true;
        knownBrokers.recordImage(image);
        Runnable countDown = new Countdown(listeners.size() + 1, () -> {
            applying = false;
            appliedImage = image;
            publishLease();
            onImageApplied.run();
        });
        listeners.forEach(listener -> listener.applyImage(image, () -> loop.execute(countDown)));
        loop.execute(countDown);
    }

    /** A waiting image is kept, since a steady stream of entries would outrun the witnesses of each newer one. */
    private ClusterImage prepareNextImage() {
        if (nextImage == null || isWitnessed(metadata.getVersion())) {
            long version = metadata.getVersion();
            nextImage = metadata.createImage();
            directories.recordStamp(metadata.getStamp());
            if (!isWitnessed(version)) {
                directories.syncStamp(() -> {
                    if (!isWitnessed(version)) {
                        onStampDurable.run();
                    }
                });
            }
        }
        return nextImage;
    }

    private boolean isWitnessed(long version) {
        return version <= metadata.getWitnessedVersion();
    }

    /** A waiting lease is kept while it is valid, since a steady stream of entries would outrun each newer one. */
    void offerLease(ControllerStatus.Lease lease) {
        if (pendingLease == null || loop.getClock().getMonotonicNanos() - pendingLease.expiryNanos() >= 0) {
            pendingLease = lease;
        }
        publishLease();
    }

    private void publishLease() {
        if (pendingLease != null && pendingLease.requiredVersion() <= appliedImage.version()) {
            leaseExpiryNanos = pendingLease.expiryNanos();
            long durationNanos = Objects.requireNonNullElse(
                    pendingLease.durationNanos(),
                    leaseExpiryNanos - loop.getClock().getMonotonicNanos());
            if (pendingLease.clusterTime() != null) {
                clusterClock.setTime(pendingLease.clusterTime());
            }
            pendingLease = null;
            listeners.forEach(listener -> listener.renewLease(leaseExpiryNanos, durationNanos));
        }
    }
}
