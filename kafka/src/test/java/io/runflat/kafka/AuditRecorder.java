package io.runflat.kafka;

import io.runflat.common.audit.AuditLog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Collects the lines of the audit log until it is closed. */
public final class AuditRecorder implements AutoCloseable {
    private final List<String> lines = new ArrayList<>();

    public AuditRecorder() {
        AuditLog.setSink((event, _) -> lines.add(event.formatLine(Instant.EPOCH, 1)));
    }

    public List<String> listLines() {
        return List.copyOf(lines);
    }

    @Override
    public void close() {
        AuditLog.setSink(AuditLog.Sink.DISCARD);
    }
}
