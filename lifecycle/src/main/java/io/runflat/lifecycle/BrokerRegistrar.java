package io.runflat.lifecycle;

import static io.runflat.control.protocol.RegisterBrokerRequest.NO_EPOCH;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.EventLoop;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.protocol.DirectoryStatus;
import io.runflat.control.protocol.RegisterBrokerRequest;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Registers this process, retrying until it succeeds or cannot succeed. Belongs to the control loop. */
final class BrokerRegistrar {
    private static final long REQUEST_TIMEOUT_MS = 5_000;
    private static final long RETRY_DELAY_MS = 50;

    /** A rejection means that the predecessor still sends heartbeats. The retries let it finish a shutdown. */
    private static final int MAX_DUPLICATE_REJECTIONS = 300;

    private final BrokerIdentity identity;
    private final EventLoop loop;
    private final ControllerChannel channel;
    private final BrokerDirectories directories;
    private final List<Integer> unopenedIndexes;
    private final CommittedMetadata metadata;
    private final RandomGenerator random;
    private final LongConsumer onRegistered;
    private final Consumer<String> onFatalError;
    private long incarnationId;
    private int duplicateRejectionCount;
    private boolean closed;

    BrokerRegistrar(
            BrokerIdentity identity,
            EventLoop loop,
            ControllerChannel channel,
            BrokerDirectories directories,
            List<Integer> unopenedIndexes,
            CommittedMetadata metadata,
            RandomGenerator random,
            LongConsumer onRegistered,
            Consumer<String> onFatalError) {
        this.identity = identity;
        this.loop = loop;
        this.channel = channel;
        this.directories = directories;
        this.unopenedIndexes = unopenedIndexes;
        this.metadata = metadata;
        this.random = random;
        this.onRegistered = onRegistered;
        this.onFatalError = onFatalError;
        this.incarnationId = random.nextLong();
    }

    long getIncarnationId() {
        return incarnationId;
    }

    /** Call once the first metadata has arrived. */
    void sendRegistration() {
        if (closed) {
            return;
        }
        if (directories.haveAllFailed()) {
            onFatalError.accept("Every directory of log.dirs has failed");
            return;
        }
        int clusterVersion = metadata.getState().getClusterVersion();
        if (clusterVersion < ClusterVersion.OLDEST_SUPPORTED) {
            onFatalError.accept(
                    "A rolling upgrade requires cluster version " + ClusterVersion.OLDEST_SUPPORTED
                            + ", but the cluster has version " + clusterVersion
                            + ". Start this broker with release 0.3.0, and start or unregister the missing nodes until the version rises. No data was changed.");
            return;
        }
        BrokerInfo previous = metadata.getState().findBroker(identity.brokerId());
        channel.send(
                createRequest(previous == null ? NO_EPOCH : previous.epoch()),
                REQUEST_TIMEOUT_MS,
                loop,
                this::handleResponse);
    }

    private RegisterBrokerRequest createRequest(long previousBrokerEpoch) {
        return new RegisterBrokerRequest(
                identity.brokerId(),
                incarnationId,
                previousBrokerEpoch,
                identity.rack(),
                identity.listeners(),
                identity.internalEndpoint(),
                identity.shardCount(),
                listDirectories(),
                identity.heapBytes(),
                identity.topicDefaults());
    }

    /**
     * Returns one status for each entry of {@code log.dirs}. An entry that did not open is failed, and has the ID that
     * the previous registration has at its index. Its replicas thus get substitutes instead of filling the other
     * directories. Releases before 0.3.0 register no such entry, so the fallback is the most recently retired ID.
     */
    private List<DirectoryStatus> listDirectories() {
        MetadataRecord.Broker registration = metadata.getState().findRegistration(identity.brokerId());
        List<BrokerInfo.Directory> previous =
                registration == null ? List.of() : registration.info().directories();
        List<BrokerInfo.Directory> retired = registration == null ? List.of() : registration.retiredDirectories();
        List<DirectoryStatus> statuses = new ArrayList<>(directories.getStatuses());
        for (int index : unopenedIndexes) {
            DirectoryId id = Stream.concat(previous.stream().skip(index).limit(1), retired.stream())
                    .map(BrokerInfo.Directory::id)
                    .filter(candidate ->
                            statuses.stream().map(DirectoryStatus::id).noneMatch(candidate::equals))
                    .findFirst()
                    .orElseGet(() -> DirectoryId.generate(random));
            statuses.add(index, new DirectoryStatus(id, DirectoryHealth.FAILED, 0));
        }
        return statuses;
    }

    void close() {
        closed = true;
    }

    private String describeForeignDirectories() {
        List<Integer> ownerIds = directories.getStatuses().stream()
                .flatMap(directory -> metadata.getState().findOtherOwner(directory.id(), identity.brokerId()).stream())
                .map(BrokerInfo::id)
                .distinct()
                .toList();
        return "This broker has node.id=" + identity.brokerId() + ", but log.dirs holds the data of brokers " + ownerIds
                + ". Correct node.id or the mounts, or empty the directory if its data is obsolete";
    }

    private void handleResponse(RegisterBrokerRequest.Response response) {
        if (closed) {
            return;
        }
        switch (response.error()) {
            case NONE -> onRegistered.accept(response.brokerEpoch());
            case DIRECTORY_ROLLED_BACK -> {
                // An earlier attempt with the old directory IDs may still succeed, and must not be mistaken for this
                // one.
                incarnationId = random.nextLong();
                directories.replaceIds(response.rolledBackDirectories(), this::sendRegistration);
            }
            case DUPLICATE_BROKER_REGISTRATION -> {
                if (++duplicateRejectionCount < MAX_DUPLICATE_REJECTIONS) {
                    loop.scheduleMs(RETRY_DELAY_MS, this::sendRegistration);
                } else {
                    onFatalError.accept("Another running broker has node.id=" + identity.brokerId());
                }
            }
            case DIRECTORY_OF_OTHER_BROKER -> onFatalError.accept(describeForeignDirectories());
            case INVALID_REQUEST ->
                onFatalError.accept("The controller refused node.id=" + identity.brokerId() + " with directories "
                        + directories.getStatuses() + "; an entry of log.dirs must not be a copy of another");
            default -> loop.scheduleMs(RETRY_DELAY_MS, this::sendRegistration);
        }
    }
}
