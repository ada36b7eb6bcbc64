package io.runflat.controller.broker;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DirectoryStatus;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.RegisterBrokerRequest;
import io.runflat.control.protocol.RegisterBrokerRequest.Response;
import io.runflat.control.protocol.UnregisterBrokerRequest;
import io.runflat.controller.partition.PartitionControl;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a broker's incarnation, once the previous one has ended and no directory is below its witness. */
public final class BrokerRegistrations {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerRegistrations.class);
    private static final long MAX_HEARTBEAT_GAP_MS = 500;
    private static final int MAX_RETIRED_DIRECTORIES = 64;

    private final MetadataWriter writer;
    private final MetadataState state;
    private final BrokerControl brokers;
    private final PartitionControl partitions;

    public BrokerRegistrations(MetadataWriter writer, BrokerControl brokers, PartitionControl partitions) {
        this.writer = writer;
        this.state = writer.getState();
        this.brokers = brokers;
        this.partitions = partitions;
    }

    public Response registerBroker(RegisterBrokerRequest request) {
        if (!isWellFormed(request)) {
            return request.createErrorResponse(ControllerError.INVALID_REQUEST);
        }
        MetadataRecord.Broker previous = state.findRegistration(request.brokerId());
        long previousEpoch = previous == null
                ? RegisterBrokerRequest.NO_EPOCH
                : previous.info().epoch();
        if (previous != null && previous.incarnationId() == request.incarnationId()) {
            if (previous.topicDefaults() == null && request.topicDefaults() != null) {
                writer.writeRecord(new MetadataRecord.Broker(
                        previous.info(),
                        previous.incarnationId(),
                        previous.retiredDirectories(),
                        request.heapBytes(),
                        request.topicDefaults()));
            }
            return new Response(ControllerError.NONE, previousEpoch, List.of());
        }
        if (request.previousBrokerEpoch() != previousEpoch) {
            CodeProbes.recordHit("controller.stale_registration");
            return request.createErrorResponse(ControllerError.STALE_BROKER_EPOCH);
        }
        if (request.directories().stream()
                .anyMatch(directory ->
                        state.findOtherOwner(directory.id(), request.brokerId()).isPresent())) {
            // The broker would delete every log that is not assigned to its own ID.
            return request.createErrorResponse(ControllerError.DIRECTORY_OF_OTHER_BROKER);
        }
        if (previous != null && !brokers.getSession(request.brokerId()).isExpired()) {
            brokers.probeBroker(request.brokerId());
            // An unresponsive predecessor is no duplicate: its session ends, however long the session timeout is.
            return request.createErrorResponse(
                    brokers.getSession(request.brokerId()).getIdleTimeMs() >= MAX_HEARTBEAT_GAP_MS
                            ? ControllerError.THROTTLING_QUOTA_EXCEEDED
                            : ControllerError.DUPLICATE_BROKER_REGISTRATION);
        }
        Map<DirectoryId, BrokerInfo.Directory> known = collectKnownDirectories(previous);
        List<DirectoryId> rolledBack = request.directories().stream()
                .filter(directory -> isRolledBack(directory, known.get(directory.id())))
                .map(DirectoryStatus::id)
                .toList();
        if (!rolledBack.isEmpty()) {
            CodeProbes.recordHit("controller.directory_rolled_back");
            LOG.warn(
                    "Directories {} of broker {} have less data than it reported earlier, so they are older copies. They get new IDs, and their replicas catch up from other brokers",
                    rolledBack,
                    request.brokerId());
            return new Response(ControllerError.DIRECTORY_ROLLED_BACK, RegisterBrokerRequest.NO_EPOCH, rolledBack);
        }
        long epoch = Math.max(previousEpoch + 1, writer.getAppendedVersion());
        LOG.info("Registering broker {} with epoch {} at {}", request.brokerId(), epoch, request.internalEndpoint());
        writer.writeRecord(createRegistration(request, epoch, known));
        partitions.removeFromAllIsrs(request.brokerId());
        brokers.startSession(request.brokerId());
        return new Response(ControllerError.NONE, epoch, List.of());
    }

    public Outcome unregisterBroker(UnregisterBrokerRequest request) {
        int brokerId = request.brokerId();
        if (state.findBroker(brokerId) == null) {
            return new Outcome(ControllerError.BROKER_ID_NOT_REGISTERED, "Broker " + brokerId + " is not registered");
        }
        if (!EpochChecks.isCurrentIncarnation(state, brokerId, request.brokerEpoch())) {
            return new Outcome(ControllerError.STALE_BROKER_EPOCH, "Broker " + brokerId + " has registered again");
        }
        int replicaCount = state.getPartitionIndex().getReplicaCount(brokerId);
        if (replicaCount > 0) {
            return new Outcome(
                    ControllerError.INVALID_REQUEST,
                    "Broker " + brokerId + " has " + replicaCount + " replicas; drain it first");
        }
        if (!brokers.getSession(brokerId).isExpired()) {
            return new Outcome(ControllerError.INVALID_REQUEST, "Broker " + brokerId + " is running; stop it first");
        }
        LOG.info("Unregistering broker {}", brokerId);
        writer.writeRecord(new MetadataRecord.BrokerRemoval(brokerId));
        brokers.removeSession(brokerId);
        return Outcome.SUCCESS;
    }

    private static boolean isWellFormed(RegisterBrokerRequest request) {
        long distinctIdCount = request.directories().stream()
                .map(DirectoryStatus::id)
                .filter(id -> !id.equals(DirectoryId.NONE))
                .distinct()
                .count();
        return request.brokerId() >= 0
                && request.shardCount() > 0
                && distinctIdCount > 0
                && distinctIdCount == request.directories().size();
    }

    /**
     * Includes the IDs that earlier registrations had. Partitions may still record such an ID as intact, so a copy of
     * that directory must be compared with its witness whenever it reappears.
     */
    private Map<DirectoryId, BrokerInfo.Directory> collectKnownDirectories(MetadataRecord.@Nullable Broker previous) {
        Map<DirectoryId, BrokerInfo.Directory> known = new LinkedHashMap<>();
        if (previous != null) {
            BrokerSession session = brokers.getSession(previous.info().id());
            session.raiseWitnesses(previous.info().directories())
                    .forEach(directory -> known.put(directory.id(), directory));
            previous.retiredDirectories().forEach(directory -> known.put(directory.id(), directory));
        }
        return known;
    }

    /** A failed directory has no reliable sequence number, and is neither written nor counted in this incarnation. */
    private static boolean isRolledBack(DirectoryStatus status, BrokerInfo.@Nullable Directory known) {
        return known != null
                && status.health() != DirectoryHealth.FAILED
                && status.durableSequence() < known.witnessSequence();
    }

    private static MetadataRecord.Broker createRegistration(
            RegisterBrokerRequest request, long epoch, Map<DirectoryId, BrokerInfo.Directory> known) {
        Map<DirectoryId, BrokerInfo.Directory> retired = new LinkedHashMap<>(known);
        List<BrokerInfo.Directory> directories = new ArrayList<>();
        for (DirectoryStatus status : request.directories()) {
            BrokerInfo.Directory previous = retired.remove(status.id());
            long witness = Math.max(status.durableSequence(), previous == null ? 0 : previous.witnessSequence());
            directories.add(
                    new BrokerInfo.Directory(status.id(), status.health(), witness, status.damagedPartitions()));
        }
        BrokerInfo broker = new BrokerInfo(
                request.brokerId(),
                epoch,
                request.rack(),
                request.listeners(),
                request.internalEndpoint(),
                request.shardCount(),
                List.copyOf(directories),
                /* fenced= */ true,
                /* shuttingDown= */ false);
        return new MetadataRecord.Broker(
                broker,
                request.incarnationId(),
                retired.values().stream().limit(MAX_RETIRED_DIRECTORIES).toList(),
                request.heapBytes(),
                request.topicDefaults());
    }
}
