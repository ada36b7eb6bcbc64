package io.runflat.kafka.audit;

import io.runflat.common.audit.RecordComponents;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.GroupSetting;
import io.runflat.metadata.TopicSetting;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.jspecify.annotations.Nullable;

/** Converts the codec's messages to values of an audit event, without their secrets. */
final class MessageFields {
    /** The value of any other setting may be a password, even if the request is rejected. */
    private static final Set<String> PUBLIC_SETTING_NAMES = Stream.of(
                    Stream.of(TopicSetting.values()).map(TopicSetting::getName),
                    Stream.of(BrokerSetting.values()).map(BrokerSetting::getName),
                    Stream.of(GroupSetting.values()).map(GroupSetting::getName))
            .flatMap(names -> names)
            .collect(Collectors.toUnmodifiableSet());

    private static final Set<String> LOG_LEVELS = Set.of("TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL", "OFF");

    /** The generated classes have a package-private field and a public accessor for each field of the schema. */
    private static final ClassValue<List<Method>> ACCESSORS = new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
            if (Message.class.isAssignableFrom(type.getSuperclass())) {
                return get(type.getSuperclass());
            }
            return Arrays.stream(type.getDeclaredFields())
                    .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE)) == 0)
                    .map(Field::getName)
                    .flatMap(name -> Arrays.stream(type.getDeclaredMethods())
                            .filter(method -> method.getName().equals(name) && method.getParameterCount() == 0))
                    .toList();
        }
    };

    /** The result for one resource. {@code resource} has the names and indexes on the path to it. */
    record Result(Map<String, @Nullable Object> resource, Errors error) {}

    private MessageFields() {}

    /** Converts the elements of a collection only when they are read, because a line may need few of them. */
    static @Nullable Object convertValue(@Nullable Object value) {
        if (value instanceof Collection<?> elements) {
            return (Iterable<@Nullable Object>) () -> elements.stream()
                    .<@Nullable Object>map(MessageFields::convertValue)
                    .iterator();
        }
        if (!(value instanceof Message message)) {
            return value;
        }
        Map<String, @Nullable Object> fields = readFields(message);
        if (fields.get("value") instanceof String settingValue
                && !PUBLIC_SETTING_NAMES.contains(String.valueOf(fields.get("name")))
                && !LOG_LEVELS.contains(settingValue)) {
            fields.put("value", "[hidden]");
        }
        fields.replaceAll((_, field) -> convertValue(field));
        return fields;
    }

    /**
     * Visits each part of {@code response} that has an error, or that has an error code and no list of further results.
     * Error messages are omitted, because they may quote a setting's value.
     */
    static void visitResults(Message response, Map<String, @Nullable Object> parent, Consumer<Result> visitor) {
        Map<String, @Nullable Object> fields = readFields(response);
        Map<String, @Nullable Object> resource = new LinkedHashMap<>(parent);
        fields.forEach((name, value) -> {
            if (isResourceField(name, value)) {
                resource.put(name, value);
            }
        });
        boolean hasNestedResults = false;
        for (Object field : fields.values()) {
            if (field instanceof Collection<?> elements) {
                for (Object element : elements) {
                    if (element instanceof Message nested && hasResults(nested)) {
                        hasNestedResults = true;
                        visitResults(nested, resource, visitor);
                    }
                }
            }
        }
        if (fields.get("errorCode") instanceof Short code && (code != 0 || !hasNestedResults)) {
            visitor.accept(new Result(resource, Errors.forCode(code)));
        }
    }

    static boolean isValidateOnly(Message request) {
        return Boolean.TRUE.equals(readFields(request).get("validateOnly"));
    }

    private static boolean hasResults(Message message) {
        return ACCESSORS.get(message.getClass()).stream()
                .anyMatch(accessor -> accessor.getName().equals("errorCode")
                        || Collection.class.isAssignableFrom(accessor.getReturnType()));
    }

    private static boolean isResourceField(String name, @Nullable Object value) {
        if (value instanceof Uuid topicId) {
            return !topicId.equals(Uuid.ZERO_UUID);
        }
        return value instanceof String
                ? !name.equals("errorMessage")
                : name.equals("partitionIndex") || name.equals("partitionId") || name.equals("lowWatermark");
    }

    private static Map<String, @Nullable Object> readFields(Message message) {
        return RecordComponents.invokeAccessors(message, ACCESSORS.get(message.getClass()));
    }
}
