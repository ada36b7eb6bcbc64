package io.runflat.common.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.runflat.common.MalformedDataException;
import io.runflat.common.WireTag;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Derives the {@link ValueCodec} of a type by reflection. */
final class CodecFactory {
    private static final Map<Class<?>, ValueCodec> SCALARS = createScalarCodecs();

    /** Stands for a skipped record until the enclosing list omits it. */
    private static final Object SKIPPED = new Object();

    private final Set<Class<?>> enclosingRecords = new HashSet<>();

    private final boolean usesCustomCodecs;

    /** See {@link EncodedBy}. */
    CodecFactory(boolean usesCustomCodecs) {
        this.usesCustomCodecs = usesCustomCodecs;
    }

    private record FunctionCodec(BiConsumer<Object, Encoder> writer, Function<Decoder, Object> reader)
            implements ValueCodec {
        @Override
        public void write(Object value, Encoder output) {
            writer.accept(value, output);
        }

        @Override
        public Object read(Decoder decoder) {
            return reader.apply(decoder);
        }
    }

    private record NumberCodec(long minimum, long maximum, LongFunction<Object> converter) implements ValueCodec {
        @Override
        public void write(Object value, Encoder output) {
            output.writeNumber(((Number) value).longValue());
        }

        @Override
        public Object read(Decoder decoder) {
            return converter.apply(decoder.readNumber(minimum, maximum));
        }
    }

    /** The most frequent type, without the virtual calls of {@link NumberCodec}. */
    private record IntegerCodec() implements ValueCodec {
        @Override
        public void write(Object value, Encoder output) {
            output.writeNumber((Integer) value);
        }

        @Override
        public Object read(Decoder decoder) {
            return decoder.readInt();
        }
    }

    private record ListCodec(ValueCodec elementCodec) implements ValueCodec {
        @Override
        public void write(Object value, Encoder output) {
            List<?> elements = (List<?>) value;
            output.writeNumber(elements.size());
            if (!elements.isEmpty()) {
                for (Object element : elements) {
                    elementCodec.write(element, output);
                }
            }
        }

        @Override
        public Object read(Decoder decoder) {
            int elementCount = decoder.readLength();
            if (elementCount == 0) {
                return List.of();
            }
            Object[] elements = new Object[elementCount];
            int retainedCount = 0;
            for (int index = 0; index < elementCount; index++) {
                Object element = elementCodec.read(decoder);
                if (!SKIPPED.equals(element)) {
                    elements[retainedCount++] = element;
                }
            }
            return List.of(retainedCount == elementCount ? elements : Arrays.copyOf(elements, retainedCount));
        }
    }

    ValueCodec createCodec(Type type) {
        return switch (type) {
            case Class<?> scalar when SCALARS.containsKey(scalar) -> Objects.requireNonNull(SCALARS.get(scalar));
            case Class<?> enumType when enumType.isEnum() -> createEnumCodec(enumType);
            case Class<?> recordType when recordType.isRecord() -> createRecordCodec(recordType);
            case Class<?> sealedType when sealedType.isSealed() -> createSealedCodec(sealedType);
            case ParameterizedType generic ->
                createGenericCodec(generic.getRawType(), generic.getActualTypeArguments());
            default -> throw new IllegalArgumentException("Type " + type.getTypeName() + " has no binary format");
        };
    }

    private ValueCodec createGenericCodec(Type rawType, Type[] arguments) {
        if (rawType.equals(List.class)) {
            return new ListCodec(createCodec(arguments[0]));
        }
        if (rawType.equals(Map.class) || rawType.equals(SortedMap.class)) {
            if (!(arguments[0] instanceof Class<?> keyType && Comparable.class.isAssignableFrom(keyType))) {
                throw new IllegalArgumentException("Map key " + arguments[0].getTypeName() + " is not Comparable");
            }
            return createMapCodec(createCodec(keyType), createCodec(arguments[1]));
        }
        return createCodec(rawType);
    }

    private RecordCodec createRecordCodec(Class<?> type) {
        if (!enclosingRecords.add(type)) {
            throw new IllegalArgumentException("Record " + type.getName() + " is recursive");
        }
        RecordComponent[] declarations = type.getRecordComponents();
        List<RecordCodec.Component> components = new ArrayList<>();
        for (RecordComponent declaration : declarations) {
            Method accessor = declaration.getAccessor();
            accessor.setAccessible(true);
            boolean nullable = declaration.getAnnotatedType().isAnnotationPresent(Nullable.class);
            components.add(new RecordCodec.Component(
                    accessor, createHandle(accessor), nullable, createCodec(declaration.getGenericType())));
        }
        enclosingRecords.remove(type);
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(
                    Arrays.stream(declarations).map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return new RecordCodec(
                    constructor, List.copyOf(components), usesCustomCodecs ? createCustomCodec(type) : null);
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException("Record " + type.getName() + " has no canonical constructor", e);
        }
    }

    @SuppressWarnings("unchecked") // A codec of another type fails its test.
    private static @Nullable ComponentCodec<Object> createCustomCodec(Class<?> type) {
        EncodedBy annotation = type.getAnnotation(EncodedBy.class);
        if (annotation == null) {
            return null;
        }
        try {
            Constructor<?> constructor = annotation.value().getDeclaredConstructor();
            constructor.setAccessible(true);
            return (ComponentCodec<Object>) constructor.newInstance();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "Cannot create " + annotation.value().getName(), e);
        }
    }

    private static MethodHandle createHandle(Method accessor) {
        try {
            return MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("Cannot access " + accessor, e);
        }
    }

    private ValueCodec createSealedCodec(Class<?> type) {
        Map<Class<?>, Integer> tags = new HashMap<>();
        Map<Integer, RecordCodec> codecs = new HashMap<>();
        for (Class<?> subtype : type.getPermittedSubclasses()) {
            WireTag tag = subtype.getAnnotation(WireTag.class);
            if (tag == null || !subtype.isRecord() || codecs.containsKey(tag.value())) {
                throw new IllegalArgumentException(subtype.getName() + " must be a record with a unique @WireTag");
            }
            tags.put(subtype, tag.value());
            codecs.put(tag.value(), createRecordCodec(subtype));
        }
        return new FunctionCodec(
                (value, output) -> {
                    int tag = Objects.requireNonNull(tags.get(value.getClass()));
                    output.writeNumber(tag);
                    Objects.requireNonNull(codecs.get(tag)).write(value, output);
                },
                decoder -> {
                    int tag = decoder.readInt();
                    RecordCodec codec = codecs.get(tag);
                    if (codec == null) {
                        throw new MalformedDataException(type.getSimpleName() + " has no subtype with tag " + tag);
                    }
                    return decoder.skipRecord(codec.constructor().getDeclaringClass()) ? SKIPPED : codec.read(decoder);
                });
    }

    private static <E> ValueCodec createEnumCodec(Class<E> type) {
        EnumTags<E> tags = new EnumTags<>(type);
        return new FunctionCodec(
                (value, output) -> output.writeNumber(tags.getTag(type.cast(value))),
                decoder -> tags.getConstant(decoder.readNumber(0, EnumTags.MAX_TAG)));
    }

    private static ValueCodec createMapCodec(ValueCodec keyCodec, ValueCodec valueCodec) {
        return new FunctionCodec(
                (value, output) -> {
                    SortedMap<Object, Object> entries = new TreeMap<>((Map<?, ?>) value);
                    output.writeNumber(entries.size());
                    entries.forEach((entryKey, entryValue) -> {
                        keyCodec.write(entryKey, output);
                        valueCodec.write(entryValue, output);
                    });
                },
                decoder -> {
                    SortedMap<Object, Object> entries = new TreeMap<>();
                    for (int remainingCount = decoder.readLength(); remainingCount > 0; remainingCount--) {
                        if (entries.put(keyCodec.read(decoder), valueCodec.read(decoder)) != null) {
                            throw new MalformedDataException("Map has a duplicate key");
                        }
                    }
                    return Collections.unmodifiableSortedMap(entries);
                });
    }

    private static Map<Class<?>, ValueCodec> createScalarCodecs() {
        Map<Class<?>, ValueCodec> codecs = new HashMap<>();
        codecs.put(
                Boolean.class,
                new FunctionCodec((value, output) -> output.writeBoolean((Boolean) value), Decoder::readBoolean));
        codecs.put(Byte.class, new NumberCodec(Byte.MIN_VALUE, Byte.MAX_VALUE, value -> (byte) value));
        codecs.put(Short.class, new NumberCodec(Short.MIN_VALUE, Short.MAX_VALUE, value -> (short) value));
        codecs.put(Integer.class, new IntegerCodec());
        codecs.put(Long.class, new NumberCodec(Long.MIN_VALUE, Long.MAX_VALUE, value -> value));
        codecs.put(boolean.class, codecs.get(Boolean.class));
        codecs.put(byte.class, codecs.get(Byte.class));
        codecs.put(short.class, codecs.get(Short.class));
        codecs.put(int.class, codecs.get(Integer.class));
        codecs.put(long.class, codecs.get(Long.class));
        codecs.put(
                byte[].class,
                new FunctionCodec((value, output) -> output.writeBytes((byte[]) value), Decoder::readBytes));
        codecs.put(
                String.class,
                new FunctionCodec(
                        (value, output) -> output.writeBytes(((String) value).getBytes(UTF_8)),
                        CodecFactory::readString));
        return codecs;
    }

    private static String readString(Decoder decoder) {
        try {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(decoder.readBytes()))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new MalformedDataException("String is not valid UTF-8", e);
        }
    }
}
