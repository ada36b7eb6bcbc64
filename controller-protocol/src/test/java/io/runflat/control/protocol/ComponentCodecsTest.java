package io.runflat.control.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.MalformedDataException;
import io.runflat.common.codec.MessageCodec;
import io.runflat.metadata.MetadataRecord;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each hand-written codec with the one that the record's declaration defines. */
class ComponentCodecsTest {
    private static final int RECORD_COUNT = 500;
    private static final int MUTATION_COUNT = 20;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(classes = {MetadataRecord.Partition.class, ReportPositionsRequest.Reply.class})
    <T> void agreesWithReflectiveCodecOnValidAndDamagedBytes(Class<T> type) {
        MessageCodec<T> codec = MessageCodec.create(type);
        MessageCodec<T> reflective = MessageCodec.createReflective(type);
        for (int count = 0; count < RECORD_COUNT; count++) {
            T record = type.cast(createValue(type));
            byte[] bytes = reflective.encode(record);
            assertThat(codec.encode(record)).isEqualTo(bytes);
            assertThat(codec.decode(bytes)).isEqualTo(record);

            // A lower length field gives the record of an older writer, which has fewer components.
            for (int mutation = 0; mutation < MUTATION_COUNT; mutation++) {
                byte[] damaged = bytes.clone();
                damaged[random.nextInt(damaged.length)] += (byte) random.nextInt(-16, 16);
                assertThat(tryDecode(codec, damaged)).isEqualTo(tryDecode(reflective, damaged));
            }
        }
    }

    private static Object tryDecode(MessageCodec<?> codec, byte[] bytes) {
        try {
            return codec.decode(bytes);
        } catch (MalformedDataException e) {
            return MalformedDataException.class;
        }
    }

    private Object createValue(Type type) {
        return switch (type) {
            case ParameterizedType list ->
                Stream.generate(() -> createValue(list.getActualTypeArguments()[0]))
                        .limit(random.nextInt(4))
                        .toList();
            case Class<?> record when record.isRecord() -> createRecord(record);
            case Class<?> constants
            when constants.isEnum() ->
                constants.getEnumConstants()[random.nextInt(constants.getEnumConstants().length)];
            case Class<?> number
            when List.of(int.class, Integer.class).contains(number) -> random.nextInt() >> random.nextInt(32);
            case Class<?> number
            when List.of(long.class, Long.class).contains(number) -> random.nextLong() >> random.nextInt(64);
            case Class<?> flag when List.of(boolean.class, Boolean.class).contains(flag) -> random.nextBoolean();
            default -> throw new IllegalArgumentException("No generator for type=" + type);
        };
    }

    /** Repeats until the constructor accepts the components. */
    private Object createRecord(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Object[] values = Arrays.stream(components)
                .map(component ->
                        component.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextInt(4) == 0
                                ? null
                                : createValue(component.getGenericType()))
                .toArray();
        try {
            return type.getDeclaredConstructor(Arrays.stream(components)
                            .map(RecordComponent::getType)
                            .toArray(Class<?>[]::new))
                    .newInstance(values);
        } catch (InvocationTargetException e) {
            return createRecord(type);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot create type=" + type, e);
        }
    }
}
