package io.runflat.common.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.runflat.common.MalformedDataException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The format of a Java record: its length, then its components. */
record RecordCodec(Constructor<?> constructor, List<Component> components) implements ValueCodec {
    private static final int MAX_ONE_BYTE_LENGTH = 63;

    record Component(Method accessor, boolean nullable, ValueCodec codec) {}

    @Override
    public void write(Object value, ByteBuf output) {
        int lengthIndex = output.writerIndex();
        output.writeByte(0);
        for (Component component : components) {
            writeComponent(component, value, output);
        }
        int length = output.writerIndex() - lengthIndex - 1;
        if (length <= MAX_ONE_BYTE_LENGTH) {
            output.setByte(lengthIndex, length << 1);
        } else {
            byte[] body = ByteBufUtil.getBytes(output, lengthIndex + 1, length);
            output.writerIndex(lengthIndex);
            ValueCodec.writeNumber(length, output);
            output.writeBytes(body);
        }
    }

    private static void writeComponent(Component component, Object record, ByteBuf output) {
        Object value;
        try {
            value = component.accessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot invoke " + component.accessor(), e);
        }
        if (component.nullable()) {
            output.writeBoolean(value != null);
        } else if (value == null) {
            throw new IllegalArgumentException(component.accessor() + " returned null but is not @Nullable");
        }
        if (value != null) {
            component.codec().write(value, output);
        }
    }

    @Override
    public Object read(Decoder decoder) {
        int outerEndIndex = decoder.beginRecord();
        @Nullable Object[] values = new Object[components.size()];
        for (int index = 0; index < values.length; index++) {
            Component component = components.get(index);
            if (!component.nullable() || (decoder.getRemainingBytes() > 0 && decoder.readBoolean())) {
                values[index] = component.codec().read(decoder);
            }
        }
        decoder.endRecord(outerEndIndex);
        try {
            return constructor.newInstance(values);
        } catch (InvocationTargetException e) {
            throw new MalformedDataException(constructor.getName() + " refused its components: " + e.getCause(), e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot invoke " + constructor, e);
        }
    }
}
