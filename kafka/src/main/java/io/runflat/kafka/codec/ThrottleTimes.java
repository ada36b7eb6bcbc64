package io.runflat.kafka.codec;

import io.netty.buffer.ByteBuf;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.BoundField;
import org.jspecify.annotations.Nullable;

/** Sets {@code throttle_time_ms} in a response of any API, if its version has that field. */
public final class ThrottleTimes {
    private ThrottleTimes() {}

    /** The generated classes have the same setter, but no interface for it. */
    public static void setThrottleTime(ApiMessage response, short version, int throttleTimeMs) {
        if (findField(ApiKeys.forId(response.apiKey()), version) != null) {
            try {
                response.getClass().getMethod("setThrottleTimeMs", int.class).invoke(response, throttleTimeMs);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("No setThrottleTimeMs in " + response.getClass(), e);
            }
        }
    }

    /** For a {@code frame} that ends with an encoded body of {@code bodyBytes}, in which the field comes first. */
    public static void setThrottleTime(ByteBuf frame, int bodyBytes, ApiKeys key, short version, int throttleTimeMs) {
        BoundField field = findField(key, version);
        if (field != null && field.equals(key.messageType.responseSchemas()[version].get(0))) {
            frame.setInt(frame.writerIndex() - bodyBytes, throttleTimeMs);
        }
    }

    private static @Nullable BoundField findField(ApiKeys key, short version) {
        return key.messageType.responseSchemas()[version].get("throttle_time_ms");
    }
}
