package io.runflat.control.protocol;

import io.runflat.common.MalformedDataException;
import io.runflat.common.WireTag;
import io.runflat.common.codec.MessageCodec;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog;
import java.util.List;

/** A message from the request service of a controller. */
public sealed interface ControllerMessage {
    MessageCodec<ControllerMessage> CODEC = MessageCodec.create(ControllerMessage.class);

    /** {@code body} is the encoded response. */
    @WireTag(1)
    record Response(long correlationId, byte[] body) implements ControllerMessage {}

    /** The request as a whole was rejected, or its outcome is unknown. */
    @WireTag(2)
    record Failure(long correlationId, ControllerError error) implements ControllerMessage {}

    /** Continues a subscription without a gap. */
    @WireTag(3)
    record MetadataUpdate(List<LogItem> items) implements ControllerMessage {
        public void applyTo(CommittedMetadata metadata) {
            for (LogItem item : items) {
                if (item.snapshot() && item.version() > metadata.getVersion()) {
                    metadata.loadSnapshot(item.position(), item.bytes());
                } else if (item.snapshot() || !metadata.applyEntry(item.position(), item.bytes())) {
                    throw new MalformedDataException(
                            "Metadata version " + item.version() + " does not follow " + metadata.getVersion());
                }
            }
        }
    }

    /** Release 0.3.0 appends a further component, so none can be added while that release is supported. */
    @WireTag(4)
    record Pong() implements ControllerMessage {}

    /** Leading bytes of the first item of the next update. A large item is sent in several such fragments. */
    @WireTag(5)
    record ItemFragment(byte[] bytes) implements ControllerMessage {}

    /** A subscriber may apply the metadata up to {@code version}. From protocol version 4. */
    @WireTag(75)
    record WitnessedVersion(long version) implements ControllerMessage {}

    /** An entry or a snapshot of the metadata log that produces {@code version}. */
    record LogItem(MetadataLog.Position position, long version, boolean snapshot, byte[] bytes) {
        public LogItem replaceBytes(byte[] newBytes) {
            return new LogItem(position, version, snapshot, newBytes);
        }
    }
}
