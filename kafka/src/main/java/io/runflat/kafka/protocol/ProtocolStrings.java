package io.runflat.kafka.protocol;

import io.netty.buffer.ByteBufUtil;

/** The protocol's limit for strings. */
public final class ProtocolStrings {
    private ProtocolStrings() {}

    public static boolean isEncodable(String text) {
        return text.length() <= Short.MAX_VALUE / 3 || ByteBufUtil.utf8Bytes(text) <= Short.MAX_VALUE;
    }
}
