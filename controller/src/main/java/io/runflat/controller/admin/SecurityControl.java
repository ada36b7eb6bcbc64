package io.runflat.controller.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.AlterCredentialsRequest;
import io.runflat.control.protocol.AlterQuotasRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.CreateAclsRequest;
import io.runflat.control.protocol.DeleteAclsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.validation.ClusterCapacity;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.SecurityState;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclFilter;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.ScramCredential;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Changes ACLs, credentials and quotas. Brokers check the values; this class bounds the size of the metadata. */
public final class SecurityControl {
    /** With the name limits, the removal of all ACLs fits in one log entry. */
    static final int MAX_ELEMENT_COUNT = 30_000;

    private static final int MAX_RESOURCE_NAME_BYTES = 255;
    private static final int MAX_CLIENT_NAME_BYTES = 512;

    /** Each filter is compared with every ACL, so this bounds the time for which a request occupies the loop. */
    private static final long MAX_COMPARISON_COUNT = 10_000_000;

    private final MetadataWriter writer;
    private final SecurityState state;
    private final Revocations revocations;

    public SecurityControl(MetadataWriter writer, Revocations revocations) {
        this.revocations = revocations;
        this.writer = writer;
        this.state = writer.getState().getSecurity();
    }

    /**
     * A denial is a revocation, and so is a grant where a resource's first ACL excludes everyone else. The result is
     * null until {@link Revocations} has decided.
     */
    public Supplier<Outcome.@Nullable Response> createAcls(CreateAclsRequest request, ClusterCapacity capacity) {
        return awaitRevocations(
                writeAcls(request, capacity),
                request.acls().stream()
                        .map(acl -> !acl.allowed() || Boolean.TRUE.equals(request.allowIfNoAcl()))
                        .toList());
    }

    /** A filter without a match waits too, because it may repeat a deletion that is not in effect yet. */
    public Supplier<DeleteAclsRequest.@Nullable Response> deleteAcls(DeleteAclsRequest request) {
        DeleteAclsRequest.Response response = writeAclRemovals(request);
        Supplier<Outcome.@Nullable Response> outcomes = awaitRevocations(
                new Outcome.Response(response.results().stream()
                        .map(DeleteAclsRequest.Result::outcome)
                        .toList()),
                response.results().stream().map(_ -> true).toList());
        return () -> {
            Outcome.Response decided = outcomes.get();
            return decided == null
                    ? null
                    : new DeleteAclsRequest.Response(
                            IntStream.range(0, response.results().size())
                                    .mapToObj(index -> new DeleteAclsRequest.Result(
                                            decided.outcomes().get(index),
                                            response.results().get(index).deletedAcls()))
                                    .toList());
        };
    }

    /**
     * Every change but a user's first credential is a revocation: PLAIN accepts only the newest password. The first
     * credential of a bootstrap user revokes {@code sasl.bootstrap.password}.
     */
    public Supplier<Outcome.@Nullable Response> alterCredentials(
            AlterCredentialsRequest request, ClusterCapacity capacity) {
        List<Boolean> isRevocation = request.changesByUser().stream()
                .map(changes -> changes.stream()
                        .anyMatch(change -> change.credential() == null
                                || state.isBootstrapUser(change.key().user())
                                || state.findNewestCredential(change.key().user())
                                        .isPresent()))
                .toList();
        return awaitRevocations(writeCredentials(request, capacity), isRevocation);
    }

    /** Also withholds {@code RESOURCE_NOT_FOUND}, which tells the client that a credential no longer applies. */
    private Supplier<Outcome.@Nullable Response> awaitRevocations(
            Outcome.Response written, List<Boolean> isRevocation) {
        List<Outcome> outcomes = written.outcomes();
        IntPredicate isAwaited = index -> isRevocation.get(index)
                && (outcomes.get(index).isSuccess()
                        || outcomes.get(index).error() == ControllerError.RESOURCE_NOT_FOUND);
        if (IntStream.range(0, outcomes.size()).noneMatch(isAwaited)) {
            return () -> written;
        }
        Supplier<@Nullable Outcome> revocation = revocations.trackWrittenVersion();
        return () -> {
            Outcome result = revocation.get();
            return result == null
                    ? null
                    : new Outcome.Response(IntStream.range(0, outcomes.size())
                            .mapToObj(index ->
                                    isAwaited.test(index) && !result.isSuccess() ? result : outcomes.get(index))
                            .toList());
        };
    }

    private Outcome.Response writeAcls(CreateAclsRequest request, ClusterCapacity capacity) {
        return RejectionException.collectOutcomes(request.acls(), acl -> {
            checkLength("The resource name", acl.pattern().name(), MAX_RESOURCE_NAME_BYTES);
            checkLength("The principal", acl.principal(), MAX_CLIENT_NAME_BYTES);
            reserveElement("ACLs", state.getAcls(), acl, ClusterCapacity.estimateAcl(acl), capacity);
            writer.advanceVersion();
            if (!state.getAcls().contains(acl)) {
                writer.writeRecord(new MetadataRecord.AclAddition(acl));
            }
        });
    }

    private DeleteAclsRequest.Response writeAclRemovals(DeleteAclsRequest request) {
        long maxFilterCount = MAX_COMPARISON_COUNT / Math.max(state.getAcls().size(), 1);
        if (request.filters().size() > maxFilterCount) {
            Outcome rejection = new Outcome(
                    ControllerError.POLICY_VIOLATION,
                    "The request has " + request.filters().size() + " filters; the limit is " + maxFilterCount);
            return new DeleteAclsRequest.Response(
                    Collections.nCopies(request.filters().size(), new DeleteAclsRequest.Result(rejection, List.of())));
        }
        writer.advanceVersion();
        List<DeleteAclsRequest.Result> results = new ArrayList<>();
        for (AclFilter filter : request.filters()) {
            List<Acl> matches =
                    state.getAcls().stream().filter(filter::matchesAcl).toList();
            matches.forEach(acl -> writer.writeRecord(new MetadataRecord.AclRemoval(acl)));
            results.add(new DeleteAclsRequest.Result(Outcome.SUCCESS, matches));
        }
        return new DeleteAclsRequest.Response(results);
    }

    private Outcome.Response writeCredentials(AlterCredentialsRequest request, ClusterCapacity capacity) {
        return RejectionException.collectOutcomes(request.changesByUser(), changes -> {
            for (MetadataRecord.Credential change : changes) {
                ScramCredential.Key key = change.key();
                checkLength("The user name", key.user(), MAX_CLIENT_NAME_BYTES);
                if (change.credential() != null) {
                    reserveElement(
                            "credentials",
                            state.getCredentialKeys(),
                            key,
                            ClusterCapacity.estimateCredential(key),
                            capacity);
                } else if (!state.getCredentialKeys().contains(key)) {
                    throw new RejectionException(
                            ControllerError.RESOURCE_NOT_FOUND,
                            "User " + key.user() + " has no " + key.mechanism().getSaslName() + " credential");
                }
            }
            changes.stream().map(this::assignRevision).toList().forEach(writer::writeRecord);
        });
    }

    /** PLAIN checks a user's newest credential. Those of one request are equally new. */
    private MetadataRecord.Credential assignRevision(MetadataRecord.Credential change) {
        ScramCredential credential = change.credential();
        if (credential == null) {
            return change;
        }
        ScramCredential replaced = state.findCredential(change.key());
        return new MetadataRecord.Credential(
                change.key(),
                state.findNewestCredential(change.key().user())
                        .map(credential::withRevisionAfter)
                        .orElse(credential)
                        .withCreationVersion(
                                replaced == null
                                        ? Long.valueOf(writer.getAppendedVersion() + 1)
                                        : replaced.creationVersion()));
    }

    /** Records the {@code sasl.bootstrap.user} of a broker, so that a deletion of that user is never evicted. */
    public void addBootstrapUser(String user) {
        if (writer.getState().getClusterVersion() >= ClusterVersion.BOOTSTRAP_USERS && !state.isBootstrapUser(user)) {
            writer.writeRecord(new MetadataRecord.BootstrapUser(user));
        }
    }

    public Outcome.Response alterQuotas(AlterQuotasRequest request, ClusterCapacity capacity) {
        return RejectionException.collectOutcomes(request.changesByEntity(), changes -> {
            for (MetadataRecord.Quota change : changes) {
                if (change.key().type() == QuotaKey.Type.REQUEST_PERCENTAGE
                        && writer.getState().getClusterVersion() < ClusterVersion.REQUEST_QUOTAS) {
                    throw new RejectionException(
                            ControllerError.INVALID_REQUEST,
                            "request_percentage needs cluster version " + ClusterVersion.REQUEST_QUOTAS);
                }
                checkLength("The user name", change.key().user().name(), MAX_CLIENT_NAME_BYTES);
                checkLength("The client ID", change.key().clientId().name(), MAX_RESOURCE_NAME_BYTES);
                if (change.rate() != null) {
                    reserveElement(
                            "quotas",
                            state.getQuotaKeys(),
                            change.key(),
                            ClusterCapacity.estimateQuota(change.key()),
                            capacity);
                }
            }
            if (!request.validateOnly()) {
                changes.forEach(writer::writeRecord);
            }
        });
    }

    private static void checkLength(String description, String text, int maxBytes) {
        int byteCount = text.getBytes(UTF_8).length;
        if (byteCount > maxBytes) {
            throw new RejectionException(
                    ControllerError.INVALID_REQUEST,
                    description + " has " + byteCount + " bytes; the limit is " + maxBytes);
        }
    }

    private static <T> void reserveElement(
            String description, Set<T> elements, T element, long byteCount, ClusterCapacity capacity) {
        if (elements.contains(element)) {
            return;
        }
        if (elements.size() >= MAX_ELEMENT_COUNT) {
            throw new RejectionException(
                    ControllerError.POLICY_VIOLATION,
                    "The cluster has reached the limit of " + MAX_ELEMENT_COUNT + " " + description);
        }
        capacity.reserveMetadata(byteCount);
    }
}
