package io.runflat.kafka.admin;

import io.runflat.control.protocol.AlterCredentialsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.security.ScramKeys;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.DuplicateResourceException;
import org.apache.kafka.common.errors.UnacceptableCredentialException;
import org.apache.kafka.common.errors.UnsupportedSaslMechanismException;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.CredentialInfo;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.DescribeUserScramCredentialsResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** DescribeUserScramCredentials and AlterUserScramCredentials. The salted password does not leave this broker. */
public final class ScramCredentialApis implements ApiFamily {
    private static final int MAX_SALT_BYTES = 128;

    private final Shards shards;
    private final ControllerChannel controller;

    public ScramCredentialApis(Shards shards, ControllerChannel controller) {
        this.shards = shards;
        this.controller = controller;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
                0,
                0,
                DescribeUserScramCredentialsRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.DESCRIBE),
                this::describeCredentials);
        registry.registerApi(
                ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
                0,
                0,
                AlterUserScramCredentialsRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.ALTER),
                this::alterCredentials);
    }

    private void describeCredentials(DescribeUserScramCredentialsRequestData request, RequestContext context) {
        Map<String, List<CredentialInfo>> infosByUser = new LinkedHashMap<>();
        shards.getImage()
                .security()
                .credentials()
                .forEach((key, credential) -> infosByUser
                        .computeIfAbsent(key.user(), _ -> new ArrayList<>())
                        .add(new CredentialInfo()
                                .setMechanism(key.mechanism().getCode())
                                .setIterations(credential.iterationCount())));
        Collection<String> users = request.users() == null || request.users().isEmpty()
                ? infosByUser.keySet()
                : request.users().stream()
                        .map(DescribeUserScramCredentialsRequestData.UserName::name)
                        .distinct()
                        .toList();
        var response = new DescribeUserScramCredentialsResponseData().setErrorMessage(null);
        for (String user : users) {
            var result = new DescribeUserScramCredentialsResult()
                    .setUser(user)
                    .setErrorMessage(null)
                    .setCredentialInfos(infosByUser.getOrDefault(user, List.of()));
            if (result.credentialInfos().isEmpty()) {
                result.setErrorCode(Errors.RESOURCE_NOT_FOUND.code())
                        .setErrorMessage("The user has no SCRAM credential");
            }
            response.results().add(result);
        }
        context.sendResponse(response);
    }

    private void alterCredentials(AlterUserScramCredentialsRequestData request, RequestContext context) {
        Map<String, List<Supplier<MetadataRecord.Credential>>> parsersByUser = new LinkedHashMap<>();
        request.deletions()
                .forEach(deletion -> parsersByUser
                        .computeIfAbsent(deletion.name(), _ -> new ArrayList<>())
                        .add(() ->
                                new MetadataRecord.Credential(parseKey(deletion.name(), deletion.mechanism()), null)));
        request.upsertions()
                .forEach(upsertion -> parsersByUser
                        .computeIfAbsent(upsertion.name(), _ -> new ArrayList<>())
                        .add(() -> parseUpsertion(upsertion)));
        var response = new AlterUserScramCredentialsResponseData();
        var batch = new ControllerBatch<List<MetadataRecord.Credential>, Outcome>(controller, context);
        parsersByUser.forEach((user, parsers) -> {
            var result = new AlterUserScramCredentialsResponseData.AlterUserScramCredentialsResult().setUser(user);
            response.results().add(result);
            ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
            errors.reportExceptions(() -> {
                List<MetadataRecord.Credential> changes =
                        parsers.stream().map(Supplier::get).toList();
                if (changes.stream()
                                .map(MetadataRecord.Credential::key)
                                .distinct()
                                .count()
                        < changes.size()) {
                    throw new DuplicateResourceException("The request changes a credential of the user twice");
                }
                batch.addElement(changes, errors::setOutcome);
            });
        });
        batch.sendRequest(
                AlterCredentialsRequest::new, Outcome.Response::outcomes, () -> context.sendResponse(response));
    }

    private static MetadataRecord.Credential parseUpsertion(ScramCredentialUpsertion upsertion) {
        ScramCredential.Key key = parseKey(upsertion.name(), upsertion.mechanism());
        if (upsertion.iterations() < ScramCredential.MIN_ITERATION_COUNT
                || upsertion.iterations() > ScramCredential.MAX_ITERATION_COUNT) {
            throw new UnacceptableCredentialException("iterations=" + upsertion.iterations() + " is not from "
                    + ScramCredential.MIN_ITERATION_COUNT + " to " + ScramCredential.MAX_ITERATION_COUNT);
        }
        int digestBytes = key.mechanism().getDigestBitCount() / Byte.SIZE;
        if (upsertion.salt().length == 0
                || upsertion.salt().length > MAX_SALT_BYTES
                || upsertion.saltedPassword().length != digestBytes) {
            throw new UnacceptableCredentialException("Expected a salt of 1 to " + MAX_SALT_BYTES
                    + " bytes and a salted password of " + digestBytes + " bytes");
        }
        return new MetadataRecord.Credential(
                key,
                ScramKeys.createCredential(
                        key.mechanism(), upsertion.iterations(), upsertion.salt(), upsertion.saltedPassword()));
    }

    private static ScramCredential.Key parseKey(String user, byte mechanismCode) {
        if (user.isEmpty()) {
            throw new UnacceptableCredentialException("The user name is empty");
        }
        return Arrays.stream(ScramMechanism.values())
                .filter(mechanism -> mechanism.getCode() == mechanismCode)
                .map(mechanism -> new ScramCredential.Key(user, mechanism))
                .findFirst()
                .orElseThrow(() ->
                        new UnsupportedSaslMechanismException("SCRAM mechanism " + mechanismCode + " is unknown"));
    }
}
