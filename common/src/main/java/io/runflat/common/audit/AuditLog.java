package io.runflat.common.audit;

import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** The audit log of this process. No log level affects it. Thread-safe. */
public final class AuditLog {
    /** Must not block, and must not retain {@code event}, which may refer to a whole request. */
    @FunctionalInterface
    public interface Sink {
        Sink DISCARD = (_, _) -> {};

        void addEvent(AuditEvent event, boolean isChange);
    }

    private static volatile Sink sink = Sink.DISCARD;

    private AuditLog() {}

    public static void setSink(Sink newSink) {
        sink = newSink;
    }

    /** For an event that has or may have changed something. It is not subject to a rate limit. */
    public static void recordChange(AuditEvent event) {
        sink.addEvent(event, /* isChange= */ true);
    }

    /** For an event that has changed nothing. Anyone can cause these, so the sink may only count it. */
    public static void recordAttempt(AuditEvent event) {
        sink.addEvent(event, /* isChange= */ false);
    }

    /** Records a rejected login or connection. {@code principal} is null unless the peer has proven its identity. */
    public static void recordRejectedPeer(
            String protocol, @Nullable String principal, @Nullable SocketAddress address, String reason) {
        recordAttempt(new AuditEvent("denial", Caller.create(principal, address))
                .addField("api", protocol)
                .addField("outcome", "denied")
                .addField("reason", reason));
    }
}
