package io.runflat.kafka.admin;

import io.runflat.common.Endpoint;
import io.runflat.control.protocol.AlterVotersRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.Outcome;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.ControllerErrors;
import io.runflat.kafka.protocol.RequestTimeouts;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.AddRaftVoterRequestData;
import org.apache.kafka.common.message.AddRaftVoterResponseData;
import org.apache.kafka.common.message.RemoveRaftVoterRequestData;
import org.apache.kafka.common.message.RemoveRaftVoterResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** Adds and removes controllers. A voter is identified by its node ID, so directory IDs are ignored. */
public final class RaftVoterApis implements ApiFamily {
    private static final int MAX_HOST_LENGTH = 255;

    private final String clusterId;
    private final Shards shards;
    private final ControllerChannel controller;

    public RaftVoterApis(String clusterId, Shards shards, ControllerChannel controller) {
        this.shards = shards;
        this.clusterId = clusterId;
        this.controller = controller;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.ADD_RAFT_VOTER,
                0,
                1,
                AddRaftVoterRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.ALTER),
                this::addVoter);
        registry.registerApi(
                ApiKeys.REMOVE_RAFT_VOTER,
                0,
                0,
                RemoveRaftVoterRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.ALTER),
                this::removeVoter);
    }

    private void addVoter(AddRaftVoterRequestData request, RequestContext context) {
        Consumer<Outcome> callback = outcome -> context.buildResponse(
                0,
                () -> new AddRaftVoterResponseData()
                        .setErrorCode(
                                ControllerErrors.convertError(outcome.error()).code())
                        .setErrorMessage(outcome.message()));
        List<Endpoint> endpoints = request.listeners().stream()
                .map(listener -> new Endpoint(listener.host(), listener.port()))
                .toList();
        if (endpoints.size() != 1
                || endpoints.getFirst().host().isBlank()
                || endpoints.getFirst().host().length() > MAX_HOST_LENGTH
                || endpoints.getFirst().port() == 0) {
            callback.accept(new Outcome(
                    ControllerError.INVALID_REQUEST,
                    "A controller needs exactly one listener, with a host and a port"));
        } else {
            alterVoters(
                    request.clusterId(),
                    new AlterVotersRequest(
                            request.voterId(),
                            endpoints.getFirst(),
                            /* isRetry= */ false,
                            context.getOrigin().caller()),
                    context,
                    callback);
        }
    }

    private void removeVoter(RemoveRaftVoterRequestData request, RequestContext context) {
        alterVoters(
                request.clusterId(),
                new AlterVotersRequest(
                        request.voterId(),
                        null,
                        /* isRetry= */ false,
                        context.getOrigin().caller()),
                context,
                outcome -> context.buildResponse(
                        0,
                        () -> new RemoveRaftVoterResponseData()
                                .setErrorCode(ControllerErrors.convertError(outcome.error())
                                        .code())
                                .setErrorMessage(outcome.message())));
    }

    private void alterVoters(
            @Nullable String requestClusterId,
            AlterVotersRequest request,
            RequestContext context,
            Consumer<Outcome> callback) {
        if (requestClusterId != null && !requestClusterId.equals(clusterId)) {
            callback.accept(
                    new Outcome(ControllerError.INCONSISTENT_CLUSTER_ID, "This cluster has cluster.id=" + clusterId));
        } else if (shards.getImage().clusterVersion() < ClusterVersion.VOTER_CHANGES) {
            // A controller of the previous release cannot decode the request.
            callback.accept(new Outcome(
                    ControllerError.INVALID_REQUEST,
                    "Voter changes need cluster version " + ClusterVersion.VOTER_CHANGES + "; upgrade every node"));
        } else {
            sendUntil(
                    context.getLoop().getClock().getMonotonicMs() + RequestTimeouts.DEFAULT_MS,
                    request,
                    context,
                    callback);
        }
    }

    /** The active controller changes when it is the one that is removed, so an unknown outcome is retried. */
    private void sendUntil(
            long deadlineMs, AlterVotersRequest request, RequestContext context, Consumer<Outcome> callback) {
        long timeoutMs = deadlineMs - context.getLoop().getClock().getMonotonicMs();
        if (timeoutMs <= 0) {
            callback.accept(new Outcome(
                    ControllerError.TIMED_OUT,
                    "The change has not ended within " + RequestTimeouts.DEFAULT_MS + " ms, and may still complete"));
            return;
        }
        controller.send(request, timeoutMs, context.getLoop(), outcome -> {
            if (outcome.error() == ControllerError.TIMED_OUT && outcome.message() == null) {
                sendUntil(
                        deadlineMs,
                        new AlterVotersRequest(
                                request.voterId(), request.endpoint(), /* isRetry= */ true, request.caller()),
                        context,
                        callback);
            } else {
                callback.accept(outcome);
            }
        });
    }
}
