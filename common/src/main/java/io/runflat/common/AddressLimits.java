package io.runflat.common;

import java.net.InetAddress;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** The format of {@code max.connections.per.ip.overrides}, in a broker's file and as a dynamic setting. */
public final class AddressLimits {
    public static final String FORMAT = "a comma-separated list of IP_ADDRESS:COUNT";

    private AddressLimits() {}

    /** @throws IllegalArgumentException if {@code text} does not have the {@link #FORMAT} */
    public static Map<InetAddress, Integer> parseLimits(String text) {
        Map<InetAddress, Integer> limits = new LinkedHashMap<>();
        for (String item : text.split(",", 0)) {
            int separatorIndex = item.lastIndexOf(':');
            InetAddress address;
            int count;
            try {
                address = InetAddress.ofLiteral(removeZone(
                        item.substring(0, Math.max(separatorIndex, 0)).strip()));
                count = Integer.parseInt(item.substring(separatorIndex + 1).strip());
            } catch (IllegalArgumentException _) {
                throw new IllegalArgumentException("expected " + FORMAT);
            }
            if (count < 0) {
                throw new IllegalArgumentException("a count is negative; expected " + FORMAT);
            }
            if (limits.put(address, count) != null) {
                throw new IllegalArgumentException(address.getHostAddress() + " occurs twice; expected " + FORMAT);
            }
        }
        if (limits.isEmpty()) {
            throw new IllegalArgumentException("the list is empty; expected " + FORMAT);
        }
        return Collections.unmodifiableMap(limits);
    }

    /** A zone names an interface that only some hosts have, and addresses are compared without it. */
    private static String removeZone(String literal) {
        return literal.contains(":") ? literal.replaceFirst("%[^\\]]+", "") : literal;
    }
}
