package io.runflat.kafka.admin;

import io.runflat.control.protocol.AlterQuotasRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.QuotaKey.Match;
import io.runflat.metadata.security.QuotaKey.Selector;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData.ComponentData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.EntityData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.EntryData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;

/** DescribeClientQuotas and AlterClientQuotas. */
public final class QuotaApis implements ApiFamily {
    private static final List<String> ENTITY_TYPES = List.of(ClientQuotaEntity.USER, ClientQuotaEntity.CLIENT_ID);

    private final Shards shards;
    private final ControllerChannel controller;

    public QuotaApis(Shards shards, ControllerChannel controller) {
        this.shards = shards;
        this.controller = controller;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.DESCRIBE_CLIENT_QUOTAS,
                0,
                1,
                DescribeClientQuotasRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.DESCRIBE_CONFIGS),
                this::describeQuotas);
        registry.registerApi(
                ApiKeys.ALTER_CLIENT_QUOTAS,
                0,
                1,
                AlterClientQuotasRequestData.class,
                AccessRule.requireClusterOperation(AclOperation.ALTER_CONFIGS),
                this::alterQuotas);
    }

    private void describeQuotas(DescribeClientQuotasRequestData request, RequestContext context) {
        var response = new DescribeClientQuotasResponseData().setErrorMessage(null);
        ErrorSink errors = (code, message) -> response.setErrorCode(code).setErrorMessage(message);
        errors.reportExceptions(() -> {
            checkEntityTypes(
                    request.components().stream().map(ComponentData::entityType).toList());
            Map<List<EntityData>, EntryData> entries = new LinkedHashMap<>();
            shards.getImage().security().quotas().forEach((key, bytesPerSecond) -> {
                List<EntityData> entity = describeEntity(key);
                if (matchesFilter(request, entity)) {
                    entries.computeIfAbsent(entity, _ -> new EntryData().setEntity(entity))
                            .values()
                            .add(new DescribeClientQuotasResponseData.ValueData()
                                    .setKey(key.type().getSettingName())
                                    .setValue(bytesPerSecond.doubleValue()));
                }
            });
            response.setEntries(List.copyOf(entries.values()));
        });
        context.sendResponse(response);
    }

    private static List<EntityData> describeEntity(QuotaKey key) {
        return Stream.of(
                        Map.entry(ClientQuotaEntity.USER, key.user()),
                        Map.entry(ClientQuotaEntity.CLIENT_ID, key.clientId()))
                .filter(part -> part.getValue().match() != Match.OMITTED)
                .map(part -> new EntityData()
                        .setEntityType(part.getKey())
                        .setEntityName(
                                part.getValue().match() == Match.EXACT
                                        ? part.getValue().name()
                                        : null))
                .toList();
    }

    private static boolean matchesFilter(DescribeClientQuotasRequestData request, List<EntityData> entity) {
        return (!request.strict() || entity.size() == request.components().size())
                && request.components().stream()
                        .allMatch(component -> entity.stream().anyMatch(part -> matchesComponent(component, part)));
    }

    private static boolean matchesComponent(ComponentData component, EntityData part) {
        return part.entityType().equals(component.entityType())
                && switch (component.matchType()) {
                    case DescribeClientQuotasRequest.MATCH_TYPE_EXACT ->
                        part.entityName() != null && part.entityName().equals(component.match());
                    case DescribeClientQuotasRequest.MATCH_TYPE_DEFAULT -> part.entityName() == null;
                    case DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED -> true;
                    default -> throw new InvalidRequestException("Match type " + component.matchType() + " is unknown");
                };
    }

    private void alterQuotas(AlterClientQuotasRequestData request, RequestContext context) {
        AlterClientQuotasResponseData response = new AlterClientQuotasResponseData();
        var batch = new ControllerBatch<List<MetadataRecord.Quota>, Outcome>(controller, context);
        for (var entry : request.entries()) {
            var result = new AlterClientQuotasResponseData.EntryData()
                    .setEntity(entry.entity().stream()
                            .map(part -> new AlterClientQuotasResponseData.EntityData()
                                    .setEntityType(part.entityType())
                                    .setEntityName(part.entityName()))
                            .toList());
            response.entries().add(result);
            ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
            errors.reportExceptions(() -> batch.addElement(parseChanges(entry), errors::setOutcome));
        }
        batch.sendRequest(
                changes -> new AlterQuotasRequest(changes, request.validateOnly()),
                Outcome.Response::outcomes,
                () -> context.sendResponse(response));
    }

    private static List<MetadataRecord.Quota> parseChanges(AlterClientQuotasRequestData.EntryData entry) {
        if (entry.entity().isEmpty()) {
            throw new InvalidRequestException("The entity is empty");
        }
        checkEntityTypes(entry.entity().stream()
                .map(AlterClientQuotasRequestData.EntityData::entityType)
                .toList());
        Selector user = parseSelector(entry, ClientQuotaEntity.USER);
        Selector clientId = parseSelector(entry, ClientQuotaEntity.CLIENT_ID);
        List<MetadataRecord.Quota> changes = new ArrayList<>();
        for (var operation : entry.ops()) {
            QuotaKey key = new QuotaKey(user, clientId, parseType(operation.key()));
            if (changes.stream().anyMatch(change -> change.key().equals(key))) {
                throw new InvalidRequestException(operation.key() + " is changed twice");
            }
            if (!operation.remove() && (operation.value() < 1 || operation.value() != Math.rint(operation.value()))) {
                throw new InvalidRequestException(
                        operation.key() + "=" + operation.value() + " is not a positive integer");
            }
            changes.add(new MetadataRecord.Quota(key, operation.remove() ? null : (long) operation.value()));
        }
        return changes;
    }

    private static Selector parseSelector(AlterClientQuotasRequestData.EntryData entry, String entityType) {
        return entry.entity().stream()
                .filter(part -> part.entityType().equals(entityType))
                .map(part -> part.entityName() == null
                        ? new Selector(Match.DEFAULT, "")
                        : new Selector(Match.EXACT, part.entityName()))
                .findFirst()
                .orElse(new Selector(Match.OMITTED, ""));
    }

    private static QuotaKey.Type parseType(String settingName) {
        return Arrays.stream(QuotaKey.Type.values())
                .filter(type -> type.getSettingName().equals(settingName))
                .findFirst()
                .orElseThrow(() -> new InvalidRequestException("Quota " + settingName
                        + " is not supported; expected producer_byte_rate or consumer_byte_rate"));
    }

    private static void checkEntityTypes(List<String> types) {
        if (!ENTITY_TYPES.containsAll(types) || new HashSet<>(types).size() < types.size()) {
            throw new InvalidRequestException(
                    "Expected each of the entity types " + ENTITY_TYPES + " at most once but got " + types);
        }
    }
}
