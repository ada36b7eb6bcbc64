package io.runflat.kafka.admin;

import io.runflat.control.protocol.AlterQuotasRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.ClusterVersion;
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

    private static final double MIN_PERCENTAGE = 0.001;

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
            shards.getImage().security().quotas().forEach((key, rate) -> {
                List<EntityData> entity = describeEntity(key);
                if (matchesFilter(request, entity)) {
                    entries.computeIfAbsent(entity, _ -> new EntryData().setEntity(entity))
                            .values()
                            .add(new DescribeClientQuotasResponseData.ValueData()
                                    .setKey(key.type().getSettingName())
                                    .setValue(key.type().convertToValue(rate)));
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

    private List<MetadataRecord.Quota> parseChanges(AlterClientQuotasRequestData.EntryData entry) {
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
            // A controller of release 0.3.0 cannot decode the type.
            if (key.type() == QuotaKey.Type.REQUEST_PERCENTAGE
                    && shards.getImage().clusterVersion() < ClusterVersion.REQUEST_QUOTAS) {
                throw new InvalidRequestException(operation.key() + " needs cluster version "
                        + ClusterVersion.REQUEST_QUOTAS + "; upgrade every node first");
            }
            changes.add(new MetadataRecord.Quota(
                    key, operation.remove() ? null : parseRate(key.type(), operation.value())));
        }
        return changes;
    }

    private static long parseRate(QuotaKey.Type type, double value) {
        if (type == QuotaKey.Type.REQUEST_PERCENTAGE) {
            if (!(value >= MIN_PERCENTAGE && value <= Integer.MAX_VALUE)) {
                throw new InvalidRequestException(type.getSettingName() + "=" + value + " is not from " + MIN_PERCENTAGE
                        + " to " + Integer.MAX_VALUE);
            }
        } else if (value < 1 || value != Math.rint(value)) {
            throw new InvalidRequestException(type.getSettingName() + "=" + value + " is not a positive integer");
        }
        return Math.round(value * type.getRateUnit());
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
                        + " is not supported; expected producer_byte_rate, consumer_byte_rate or request_percentage"));
    }

    private static void checkEntityTypes(List<String> types) {
        if (!ENTITY_TYPES.containsAll(types) || new HashSet<>(types).size() < types.size()) {
            throw new InvalidRequestException(
                    "Expected each of the entity types " + ENTITY_TYPES + " at most once but got " + types);
        }
    }
}
