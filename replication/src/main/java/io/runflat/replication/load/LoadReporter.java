package io.runflat.replication.load;

import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.control.protocol.ReportLoadRequest;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.lifecycle.MetadataListener;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.storage.DataDirectory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link LoadReport} when the controller's last response says so, and at once after a change of the dynamic
 * broker settings, which may request a drain. At most one report is in flight. All state belongs to one event loop.
 */
public final class LoadReporter implements MetadataListener {
    private static final long TIMEOUT_MS = 5_000;

    /** One shard. */
    public interface Source {
        EventLoop getLoop();

        /** Runs on {@link #getLoop}. */
        void sampleReplicas(LoadSample sample);
    }

    private final int brokerId;
    private final EventLoop loop;
    private final List<? extends Source> shards;
    private final List<DataDirectory> directories;
    private final ControllerChannel controller;

    private ClusterImage image = ClusterImage.EMPTY;
    private @Nullable ScheduledTask nextReport;
    private boolean inFlight;
    private boolean outdated;

    public LoadReporter(
            int brokerId,
            EventLoop loop,
            List<? extends Source> shards,
            List<DataDirectory> directories,
            ControllerChannel controller) {
        this.brokerId = brokerId;
        this.loop = loop;
        this.shards = shards;
        this.directories = directories;
        this.controller = controller;
    }

    /** Call on the loop, after {@code shards} have received {@code newImage}. */
    @Override
    public void applyImage(ClusterImage newImage, Runnable onApplied) {
        outdated |=
                !newImage.overrides().valuesByBroker().equals(image.overrides().valuesByBroker());
        image = newImage;
        if (!inFlight && (outdated || nextReport == null)) {
            startReport();
        }
        onApplied.run();
    }

    private void startReport() {
        if (nextReport != null) {
            nextReport.cancel();
            nextReport = null;
        }
        BrokerInfo broker = image.brokers().get(brokerId);
        if (broker != null && image.clusterVersion() >= ClusterVersion.BALANCING) {
            inFlight = true;
            outdated = false;
            sampleShards(0, new LoadSample(), broker.epoch(), image.version());
        }
    }

    private void sampleShards(int shardIndex, LoadSample sample, long brokerEpoch, long metadataVersion) {
        if (shardIndex == shards.size()) {
            var request =
                    new ReportLoadRequest(brokerId, brokerEpoch, sample.createReport(metadataVersion, directories));
            controller.send(request, TIMEOUT_MS, loop, this::handleResponse);
            return;
        }
        Source shard = shards.get(shardIndex);
        shard.getLoop().execute(() -> {
            shard.sampleReplicas(sample);
            sampleShards(shardIndex + 1, sample, brokerEpoch, metadataVersion);
        });
    }

    private void handleResponse(ReportLoadRequest.Response response) {
        inFlight = false;
        nextReport = loop.scheduleMs(outdated ? 0 : response.nextReportDelayMs(), this::startReport);
    }
}
