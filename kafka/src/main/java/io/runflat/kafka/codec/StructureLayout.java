package io.runflat.kafka.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;
import org.jspecify.annotations.Nullable;

/** One version of a structure in a request, with its generated class, which alone tells the tables and their keys. */
record StructureLayout(Constructor<?> constructor, List<Field> fields) {
    /** By version. Null for a request without a table. */
    private static final Map<ApiKeys, @Nullable StructureLayout[]> REQUEST_LAYOUTS = new ConcurrentHashMap<>();

    /**
     * @param setter null unless the field is a string, number or ID, which can be a key
     * @param elementLayout null unless the field is an array of structures
     */
    record Field(
            Type type,
            @Nullable Method setter,
            @Nullable StructureLayout elementLayout,
            boolean isTable,
            boolean hasNestedTable) {
        boolean containsTable() {
            return isTable || hasNestedTable;
        }

        void setValue(Object element, @Nullable Object value) {
            try {
                if (setter != null) {
                    setter.invoke(element, value);
                }
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("Cannot call " + setter, e);
            }
        }
    }

    /** Returns null if the request has no table. */
    static @Nullable StructureLayout findRequestLayout(ApiKeys apiKey, short version) {
        return REQUEST_LAYOUTS.computeIfAbsent(apiKey, StructureLayout::createRequestLayouts)[version];
    }

    Object createElement() {
        try {
            return constructor.newInstance();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot call " + constructor, e);
        }
    }

    private boolean containsTable() {
        return fields.stream().anyMatch(Field::containsTable);
    }

    private static @Nullable StructureLayout[] createRequestLayouts(ApiKeys apiKey) {
        Schema[] schemas = apiKey.messageType.requestSchemas();
        Class<?> type = apiKey.messageType.newRequest().getClass();
        boolean hasTableClass = Arrays.stream(type.getDeclaredClasses()).anyMatch(StructureLayout::isTable);
        @Nullable StructureLayout[] layouts = new StructureLayout[schemas.length];
        for (int version = 0; hasTableClass && version < schemas.length; version++) {
            StructureLayout layout = schemas[version] == null ? null : createLayout(schemas[version], type);
            layouts[version] = layout != null && layout.containsTable() ? layout : null;
        }
        return layouts;
    }

    private static StructureLayout createLayout(Schema schema, Class<?> type) {
        try {
            return new StructureLayout(
                    type.getConstructor(),
                    Arrays.stream(schema.fields())
                            .map(field -> createField(field, type))
                            .toList());
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException(type + " has no default constructor", e);
        }
    }

    private static Field createField(BoundField field, Class<?> owner) {
        Type type = field.def.type;
        if (type instanceof TaggedFields) {
            return new Field(type, null, null, false, false);
        }
        String setterName = "set" + field.def.name.replace("_", "");
        Method setter = Arrays.stream(owner.getDeclaredMethods())
                .filter(method -> method.getName().equalsIgnoreCase(setterName))
                .findAny()
                .orElseThrow();
        Class<?> valueClass = setter.getParameterTypes()[0];
        if (!(type.arrayElementType().orElse(null) instanceof Schema elementSchema)) {
            boolean canBeKey = valueClass.isPrimitive() || valueClass == String.class || valueClass == Uuid.class;
            return new Field(type, canBeKey ? setter : null, null, false, false);
        }
        var collectionType = (ParameterizedType)
                (isTable(valueClass) ? valueClass.getGenericSuperclass() : setter.getGenericParameterTypes()[0]);
        StructureLayout layout =
                createLayout(elementSchema, (Class<?>) collectionType.getActualTypeArguments()[0]);
        return new Field(type, null, layout, isTable(valueClass), layout.containsTable());
    }

    private static boolean isTable(Class<?> type) {
        return ImplicitLinkedHashCollection.class.isAssignableFrom(type);
    }
}
