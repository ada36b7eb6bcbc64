package io.runflat.kafka.admin;

import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.GroupSetting;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.TopicSetting;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsSynonym;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/** DescribeConfigs for topics, groups, and this broker and its loggers. */
public final class DescribeConfigsApi implements ApiFamily {
    private static final int REFERENCE_BYTES = 8;

    private final KafkaServerConfig config;
    private final Shards shards;
    private final BrokerLoggers loggers;

    public DescribeConfigsApi(KafkaServerConfig config, Shards shards, BrokerLoggers loggers) {
        this.loggers = loggers;
        this.config = config;
        this.shards = shards;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.DESCRIBE_CONFIGS,
                1,
                4,
                DescribeConfigsRequestData.class,
                AccessRule.checkInHandler(),
                this::describeConfigs);
    }

    /** Returns where a new topic has its value from. */
    static byte getSource(TopicConfig topic, TopicSetting setting, Map<String, String> dynamicDefaults) {
        return switch (topic.getSource(setting)) {
            case TOPIC -> ConfigSource.TOPIC_CONFIG.id();
            case BROKER ->
                dynamicDefaults.containsKey(setting.getName())
                        ? ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG.id()
                        : ConfigSource.STATIC_BROKER_CONFIG.id();
            case DEFAULT -> ConfigSource.DEFAULT_CONFIG.id();
        };
    }

    private void describeConfigs(DescribeConfigsRequestData request, RequestContext context) {
        DescribeConfigsResponseData response = new DescribeConfigsResponseData();
        int entryCount = 0;
        Map<String, DescribeConfigsResourceResult> inheritedEntries = new HashMap<>();
        // A repeated resource is described once, so that a small request cannot multiply a long value.
        Set<Map.Entry<Byte, String>> described = new HashSet<>();
        for (DescribeConfigsResource resource : request.resources()) {
            if (!described.add(Map.entry(resource.resourceType(), resource.resourceName()))) {
                continue;
            }
            DescribeConfigsResult result = describeResource(resource, context.getPermissions());
            List<String> keys = resource.configurationKeys();
            if (keys != null && !keys.isEmpty()) {
                result.configs().removeIf(entry -> !keys.contains(entry.name()));
            }
            for (DescribeConfigsResourceResult entry : result.configs()) {
                entry.setSynonyms(request.includeSynonyms() ? entry.synonyms() : List.of());
                entry.setDocumentation(request.includeDocumentation() ? entry.documentation() : null);
            }
            entryCount += result.configs().size();
            int sharedCount = resource.resourceType() == ConfigResource.Type.TOPIC.id()
                    ? shareInheritedEntries(result.configs(), inheritedEntries)
                    : 0;
            long heapBytes = (result.configs().size() - sharedCount + 1L) * RequestContext.ITEM_HEAP_BYTES
                    + (long) sharedCount * REFERENCE_BYTES;
            if (entryCount > RequestContext.MAX_INLINE_ITEM_COUNT
                    && !result.configs().isEmpty()
                    && !context.tryReserveHeap(heapBytes)) {
                ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
                errors.setHeapExhausted();
                result.setConfigs(List.of());
            }
            response.results().add(result);
        }
        context.sendResponse(response);
    }

    /** Replaces a topic's inherited entries with the equal ones of an earlier topic. Returns how many it replaced. */
    private static int shareInheritedEntries(
            List<DescribeConfigsResourceResult> entries, Map<String, DescribeConfigsResourceResult> inheritedEntries) {
        int sharedCount = 0;
        for (int index = 0; index < entries.size(); index++) {
            DescribeConfigsResourceResult entry = entries.get(index);
            if (entry.configSource() != ConfigSource.TOPIC_CONFIG.id()) {
                DescribeConfigsResourceResult earlier = inheritedEntries.putIfAbsent(entry.name(), entry);
                if (entry.equals(earlier)) {
                    entries.set(index, earlier);
                    sharedCount++;
                }
            }
        }
        return sharedCount;
    }

    private DescribeConfigsResult describeResource(DescribeConfigsResource resource, Permissions permissions) {
        String name = resource.resourceName();
        DescribeConfigsResult result = new DescribeConfigsResult()
                .setResourceType(resource.resourceType())
                .setResourceName(name)
                .setErrorMessage(null);
        ErrorSink errors = (code, message) -> result.setErrorCode(code).setErrorMessage(message);
        ConfigResource.Type type = ConfigResource.Type.forId(resource.resourceType());
        ClusterImage image = shards.getImage();
        TopicInfo topic = image.topicsByName().get(name);
        if (type == ConfigResource.Type.TOPIC && !permissions.isAllowedOnTopic(AclOperation.DESCRIBE_CONFIGS, name)) {
            errors.setTopicRejection();
        } else if ((type == ConfigResource.Type.BROKER || type == ConfigResource.Type.BROKER_LOGGER)
                && !permissions.isAllowedOnCluster(AclOperation.DESCRIBE_CONFIGS)) {
            errors.setError(Errors.CLUSTER_AUTHORIZATION_FAILED, null);
        } else if (type == ConfigResource.Type.GROUP
                && !permissions.isAllowedOnGroup(AclOperation.DESCRIBE_CONFIGS, name)) {
            errors.setError(Errors.GROUP_AUTHORIZATION_FAILED, null);
        } else if (type == ConfigResource.Type.GROUP) {
            for (GroupSetting setting : GroupSetting.values()) {
                result.configs().add(describeGroupSetting(name, setting));
            }
        } else if (type == ConfigResource.Type.TOPIC && topic != null) {
            Map<String, String> dynamicDefaults = image.overrides().getTopicDefaults();
            for (TopicSetting setting : TopicSetting.values()) {
                result.configs().add(describeTopicSetting(topic.config(), setting, dynamicDefaults));
            }
        } else if (type == ConfigResource.Type.TOPIC) {
            errors.setUnknownTopic(name, shards.getImage());
        } else if (type == ConfigResource.Type.BROKER_LOGGER) {
            errors.reportExceptions(() -> result.configs().addAll(loggers.describeLoggers(name)));
        } else if (type != ConfigResource.Type.BROKER) {
            errors.setError(Errors.INVALID_REQUEST, "Resource type " + type + " is not supported");
        } else if (name.equals(Integer.toString(config.brokerId()))) {
            config.brokerSettings()
                    .forEach((key, setting) -> result.configs().add(describeBrokerSetting(key, setting)));
            addDynamicSettings(result, config.brokerId());
        } else if (name.isEmpty()) {
            addDynamicSettings(result, BrokerOverrides.CLUSTER_DEFAULT);
        } else {
            errors.setError(Errors.INVALID_REQUEST, "Expected broker ID " + config.brokerId() + " but got " + name);
        }
        return result;
    }

    private DescribeConfigsResourceResult describeGroupSetting(String groupId, GroupSetting setting) {
        String value = shards.getImage().overrides().getGroupValues(groupId).get(setting.getName());
        DescribeConfigsResourceResult entry = describeBrokerSetting(
                        setting.getBrokerSettingName(),
                        config.brokerSettings()
                                .getOrDefault(
                                        setting.getBrokerSettingName(), new KafkaServerConfig.BrokerSetting("", true)))
                .setName(setting.getName())
                .setReadOnly(false)
                .setConfigType(ConfigType.INT.id());
        if (value != null) {
            byte source = ConfigSource.GROUP_CONFIG.id();
            entry.setValue(value)
                    .setConfigSource(source)
                    .synonyms()
                    .addFirst(new DescribeConfigsSynonym()
                            .setName(setting.getName())
                            .setValue(value)
                            .setSource(source));
        }
        return entry;
    }

    /** Puts the dynamic values before those of the file, which {@code result} already has. */
    private void addDynamicSettings(DescribeConfigsResult result, int brokerId) {
        BrokerOverrides overrides = shards.getImage().overrides();
        for (BrokerSetting setting : BrokerSetting.values()) {
            String name = setting.getName();
            List<DescribeConfigsSynonym> synonyms = new ArrayList<>();
            if (brokerId != BrokerOverrides.CLUSTER_DEFAULT) {
                addSynonym(synonyms, name, overrides.getValues(brokerId).get(name), ConfigSource.DYNAMIC_BROKER_CONFIG);
            }
            addSynonym(
                    synonyms,
                    name,
                    overrides.findValue(BrokerOverrides.CLUSTER_DEFAULT, setting),
                    ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG);
            result.configs().stream()
                    .filter(entry -> entry.name().equals(name))
                    .forEach(entry -> synonyms.addAll(entry.synonyms()));
            if (synonyms.isEmpty()) {
                continue;
            }
            result.configs().removeIf(entry -> entry.name().equals(name));
            result.configs()
                    .add(new DescribeConfigsResourceResult()
                            .setName(name)
                            .setValue(synonyms.getFirst().value())
                            .setConfigSource(synonyms.getFirst().source())
                            .setConfigType(
                                    ConfigType.valueOf(setting.getType().name()).id())
                            .setDocumentation(setting.getDocumentation())
                            .setSynonyms(synonyms));
        }
    }

    /** A value that is not this broker's default is the topic's own, even if the topic got it as a default. */
    private DescribeConfigsResourceResult describeTopicSetting(
            TopicConfig topic, TopicSetting setting, Map<String, String> dynamicDefaults) {
        String name = setting.getName();
        String brokerName = setting.getBrokerSettingName();
        List<DescribeConfigsSynonym> synonyms = new ArrayList<>();
        Map<String, String> brokerDefaults = config.topicDefaults().settings();
        String value = topic.getValue(setting);
        if (topic.overrides().containsKey(name)
                || !value.equals(dynamicDefaults.getOrDefault(name, setting.getValueOrDefault(brokerDefaults)))) {
            addSynonym(synonyms, name, value, ConfigSource.TOPIC_CONFIG);
        }
        addSynonym(synonyms, brokerName, dynamicDefaults.get(name), ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG);
        addSynonym(synonyms, brokerName, brokerDefaults.get(name), ConfigSource.STATIC_BROKER_CONFIG);
        addSynonym(synonyms, brokerName, setting.getDefaultValue(), ConfigSource.DEFAULT_CONFIG);
        return new DescribeConfigsResourceResult()
                .setName(name)
                .setValue(value)
                .setConfigSource(synonyms.getFirst().source())
                .setConfigType(ConfigType.valueOf(setting.getType().name()).id())
                .setDocumentation(setting.getDocumentation())
                .setSynonyms(synonyms);
    }

    private static DescribeConfigsResourceResult describeBrokerSetting(
            String name, KafkaServerConfig.BrokerSetting setting) {
        ConfigSource source = setting.isDefault() ? ConfigSource.DEFAULT_CONFIG : ConfigSource.STATIC_BROKER_CONFIG;
        DescribeConfigsResourceResult entry = new DescribeConfigsResourceResult()
                .setName(name)
                .setValue(setting.value())
                .setReadOnly(true)
                .setIsSensitive(setting.value() == null)
                .setConfigSource(source.id())
                .setDocumentation(null);
        addSynonym(entry.synonyms(), name, setting.value(), source);
        return entry;
    }

    private static void addSynonym(
            List<DescribeConfigsSynonym> synonyms, String name, @Nullable String value, ConfigSource source) {
        if (value != null) {
            synonyms.add(
                    new DescribeConfigsSynonym().setName(name).setValue(value).setSource(source.id()));
        }
    }
}
