package io.runflat.common.codec;

import io.runflat.common.MalformedDataException;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The format of a Java record: its length, then its components. */
record RecordCodec(
        Constructor<?> constructor,
        List<Component> components,
        @Nullable ComponentCodec<Object> customCodec) implements ValueCodec {
    /** @param accessor of type {@code (Object) Object}, which is faster to invoke than {@code declaration} */
    record Component(Method declaration, MethodHandle accessor, boolean nullable, ValueCodec codec) {}

    @Override
    public void write(Object value, Encoder output) {
        int lengthIndex = output.beginRecord();
        if (customCodec != null) {
            customCodec.writeComponents(value, output);
        } else {
            for (int index = 0; index < components.size(); index++) {
                writeComponent(components.get(index), value, output);
            }
        }
        output.endRecord(lengthIndex);
    }

    private static void writeComponent(Component component, Object record, Encoder output) {
        Object value;
        try {
            value = (Object) component.accessor().invokeExact(record);
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot invoke " + component.declaration(), e);
        }
        if (component.nullable()) {
            output.writeBoolean(value != null);
        } else if (value == null) {
            throw new IllegalArgumentException(component.declaration() + " returned null but is not @Nullable");
        }
        if (value != null) {
            component.codec().write(value, output);
        }
    }

    @Override
    public Object read(Decoder decoder) {
        int outerEndIndex = decoder.beginRecord();
        Object value = customCodec != null ? customCodec.readComponents(decoder) : readComponents(decoder);
        decoder.endRecord(outerEndIndex);
        return value;
    }

    private Object readComponents(Decoder decoder) {
        @Nullable Object[] values = new Object[components.size()];
        for (int index = 0; index < values.length; index++) {
            Component component = components.get(index);
            if (!component.nullable() || decoder.readPresence()) {
                values[index] = component.codec().read(decoder);
            }
        }
        try {
            return constructor.newInstance(values);
        } catch (InvocationTargetException e) {
            throw new MalformedDataException(constructor.getName() + " refused its components: " + e.getCause(), e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot invoke " + constructor, e);
        }
    }
}
