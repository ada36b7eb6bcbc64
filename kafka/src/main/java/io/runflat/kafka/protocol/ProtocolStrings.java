package io.runflat.kafka.protocol;

import io.netty.buffer.ByteBufUtil;

/** The protocol's limit for strings. */
public final class ProtocolStrings {

    private ProtocolStrings() {}

    public static boolean isEncodable(String text) {
        return text.length() <= Short.MAX_VALUE / 3 || ByteBufUtil.utf8Bytes(text) <= Short.MAX_VALUE;
    }

    /** Returns the heap of the characters. The JVM stores two bytes for each, unless all are Latin-1. */
    public static int estimateHeapBytes(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) > 0xff) {
                return 2 * text.length();
            }
        }
        return text.length();
    }
}
