package io.runflat.common.codec;

import io.runflat.common.MalformedDataException;
import io.runflat.common.WireTag;
import java.lang.reflect.Field;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Maps the constants of an enum to their {@link WireTag}s, so that no format depends on their order. Thread-safe. */
public final class EnumTags<E> {
    /** Lets a manual encoder store a tag in one signed byte. */
    public static final int MAX_TAG = Byte.MAX_VALUE;

    private final Class<E> type;
    private final int[] tagsByOrdinal;
    private final @Nullable Object[] constantsByTag = new Object[MAX_TAG + 1];

    /** @throws IllegalArgumentException if a constant of {@code type} has no unique tag from 0 to {@link #MAX_TAG} */
    public EnumTags(Class<E> type) {
        this.type = type;
        E[] constants = type.getEnumConstants();
        this.tagsByOrdinal = new int[constants.length];
        for (Field field : Arrays.stream(type.getDeclaredFields())
                .filter(Field::isEnumConstant)
                .toList()) {
            WireTag tag = field.getAnnotation(WireTag.class);
            if (tag == null || tag.value() < 0 || tag.value() > MAX_TAG || constantsByTag[tag.value()] != null) {
                throw new IllegalArgumentException(
                        type.getName() + "." + field.getName() + " must have a unique @WireTag from 0 to " + MAX_TAG);
            }
            Enum<?> constant = Arrays.stream(constants)
                    .map(candidate -> (Enum<?>) candidate)
                    .filter(candidate -> candidate.name().equals(field.getName()))
                    .findFirst()
                    .orElseThrow();
            tagsByOrdinal[constant.ordinal()] = tag.value();
            constantsByTag[tag.value()] = constant;
        }
    }

    public int getTag(E constant) {
        return tagsByOrdinal[((Enum<?>) constant).ordinal()];
    }

    /** @throws MalformedDataException if no constant has {@code tag} */
    public E getConstant(long tag) {
        Object constant = tag < 0 || tag > MAX_TAG ? null : constantsByTag[(int) tag];
        if (constant == null) {
            throw new MalformedDataException(type.getSimpleName() + " has no constant with tag " + tag);
        }
        return type.cast(constant);
    }
}
