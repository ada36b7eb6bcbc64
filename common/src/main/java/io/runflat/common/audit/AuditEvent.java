package io.runflat.common.audit;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One line of the audit log. {@link JsonLine} lists the types that a field's value may have. */
public final class AuditEvent {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

    private final String type;
    private final Caller caller;
    private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

    public AuditEvent(String type, Caller caller) {
        this.type = type;
        this.caller = caller;
    }

    /** {@code value} must not be a secret, unless it is a byte array, which is never printed. */
    public AuditEvent addField(String name, @Nullable Object value) {
        fields.put(name, value);
        return this;
    }

    public Caller getCaller() {
        return caller;
    }

    /** Returns a JSON object without a line break. */
    public String formatLine(Instant time, int nodeId) {
        JsonLine line = new JsonLine();
        line.addField("audit", type);
        line.addField("time", TIME_FORMAT.format(time));
        line.addField("node", nodeId);
        line.addField("principal", caller.principal());
        line.addField("address", caller.address());
        if (caller.clientId() != null) {
            line.addField("clientId", caller.clientId());
        }
        fields.forEach(line::addField);
        return line.toString();
    }
}
