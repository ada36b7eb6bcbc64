package io.runflat.common.audit;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads objects by reflection, so that the audit log covers a new request or record without a change. */
public final class RecordComponents {
    private static final ClassValue<List<Method>> ACCESSORS = new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
            return Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getAccessor)
                    .toList();
        }
    };

    private RecordComponents() {}

    /** The class of {@code value} must be public. */
    public static Map<String, @Nullable Object> readComponents(Record value) {
        return invokeAccessors(value, ACCESSORS.get(value.getClass()));
    }

    /** Returns a modifiable map from the name of each accessor to its result. */
    public static Map<String, @Nullable Object> invokeAccessors(Object value, List<Method> accessors) {
        Map<String, @Nullable Object> results = new LinkedHashMap<>();
        for (Method accessor : accessors) {
            try {
                results.put(accessor.getName(), accessor.invoke(value));
            } catch (ReflectiveOperationException e) {
                throw new IllegalArgumentException("Cannot invoke accessor " + accessor, e);
            }
        }
        return results;
    }
}
