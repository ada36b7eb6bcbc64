package io.runflat.control.protocol;

import static io.runflat.common.codec.CommonComponents.readList;
import static io.runflat.common.codec.CommonComponents.writeList;

import io.runflat.common.LogPosition;
import io.runflat.common.codec.CommonComponents;
import io.runflat.common.codec.ComponentCodec;
import io.runflat.common.codec.Decoder;
import io.runflat.common.codec.Encoder;
import io.runflat.common.codec.MessageCodec;
import io.runflat.control.protocol.ReportPositionsRequest.Reply;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.OffsetRange;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The active controller decodes a reply of each replica of each partition that has no leader. */
final class ReplyCodec implements ComponentCodec<Reply> {
    private static final MessageCodec<OffsetRange> RANGES = MessageCodec.create(OffsetRange.class);
    private static final MessageCodec<EpochMarker> MARKERS = MessageCodec.create(EpochMarker.class);
    private static final Function<Decoder, OffsetRange> RANGE_READER = RANGES::readValue;
    private static final BiConsumer<OffsetRange, Encoder> RANGE_WRITER = RANGES::writeValue;

    @Override
    public void writeComponents(Reply reply, Encoder output) {
        CommonComponents.writePartitionId(reply.partitionId(), output);
        output.writeNumber(reply.leaderEpoch());
        CommonComponents.writeDirectoryId(reply.directoryId(), output);
        writePosition(reply.position(), output);
        writeNullable(reply.logStartOffset(), output);
        writeNullable(reply.incomplete(), output);
        List<OffsetRange> missingRanges = reply.missingRanges();
        output.writeBoolean(missingRanges != null);
        if (missingRanges != null) {
            writeList(missingRanges, RANGE_WRITER, output);
        }
        writeNullable(reply.discardedFrame(), output);
        writeNullable(reply.waitedMs(), output);
        List<EpochMarker> markers = reply.markers();
        output.writeBoolean(markers != null);
        if (markers != null) {
            writeList(markers, MARKERS::writeValue, output);
        }
        writeNullable(reply.wasInIsr(), output);
        LogPosition uploadedEnd = reply.uploadedEnd();
        output.writeBoolean(uploadedEnd != null);
        if (uploadedEnd != null) {
            writePosition(uploadedEnd, output);
        }
    }

    @Override
    public Reply readComponents(Decoder input) {
        return new Reply(
                CommonComponents.readPartitionId(input),
                /* leaderEpoch= */ input.readInt(),
                CommonComponents.readDirectoryId(input),
                readPosition(input),
                /* logStartOffset= */ input.readPresence() ? input.readLong() : null,
                /* incomplete= */ input.readPresence() ? input.readBoolean() : null,
                /* missingRanges= */ input.readPresence() ? readList(RANGE_READER, input) : null,
                /* discardedFrame= */ input.readPresence() ? input.readBoolean() : null,
                /* waitedMs= */ input.readPresence() ? input.readLong() : null,
                /* markers= */ input.readPresence() ? readList(MARKERS::readValue, input) : null,
                /* wasInIsr= */ input.readPresence() ? input.readBoolean() : null,
                /* uploadedEnd= */ input.readPresence() ? readPosition(input) : null);
    }

    private static void writePosition(LogPosition position, Encoder output) {
        int lengthIndex = output.beginRecord();
        output.writeNumber(position.epoch());
        output.writeNumber(position.offset());
        output.endRecord(lengthIndex);
    }

    private static LogPosition readPosition(Decoder input) {
        int outerEndIndex = input.beginRecord();
        LogPosition position = new LogPosition(input.readInt(), input.readLong());
        input.endRecord(outerEndIndex);
        return position;
    }

    private static void writeNullable(@Nullable Long value, Encoder output) {
        output.writeBoolean(value != null);
        if (value != null) {
            output.writeNumber(value);
        }
    }

    private static void writeNullable(@Nullable Boolean value, Encoder output) {
        output.writeBoolean(value != null);
        if (value != null) {
            output.writeBoolean(value);
        }
    }
}
