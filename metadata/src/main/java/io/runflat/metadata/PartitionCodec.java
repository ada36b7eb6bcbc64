package io.runflat.metadata;

import static io.runflat.common.codec.CommonComponents.readList;
import static io.runflat.common.codec.CommonComponents.writeList;

import io.runflat.common.PartitionId;
import io.runflat.common.codec.CommonComponents;
import io.runflat.common.codec.ComponentCodec;
import io.runflat.common.codec.Decoder;
import io.runflat.common.codec.Encoder;
import io.runflat.common.codec.EnumTags;
import io.runflat.common.codec.MessageCodec;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Every node decodes each change of each partition. */
final class PartitionCodec implements ComponentCodec<MetadataRecord.Partition> {
    private static final MessageCodec<Substitute> SUBSTITUTES = MessageCodec.create(Substitute.class);
    private static final MessageCodec<DeletedPrefixes> PREFIXES = MessageCodec.create(DeletedPrefixes.class);
    private static final EnumTags<CommitRule> COMMIT_RULES = new EnumTags<>(CommitRule.class);

    private static final byte[] EMPTY_PREFIXES_BYTES = PREFIXES.encode(DeletedPrefixes.EMPTY);
    private static final Function<Decoder, Substitute> SUBSTITUTE_READER = SUBSTITUTES::readValue;
    private static final BiConsumer<Substitute, Encoder> SUBSTITUTE_WRITER = SUBSTITUTES::writeValue;

    @Override
    public void writeComponents(MetadataRecord.Partition record, Encoder output) {
        CommonComponents.writePartitionId(record.id(), output);
        PartitionInfo info = record.info();
        int lengthIndex = output.beginRecord();
        writeBrokerIds(info.replicas(), output);
        writeList(info.directories(), CommonComponents::writeDirectoryId, output);
        writeBrokerIds(info.targetReplicas(), output);
        writeBrokerIds(info.isr(), output);
        output.writeNumber(info.leader());
        output.writeNumber(info.leaderEpoch());
        output.writeNumber(info.partitionEpoch());
        output.writeNumber(info.minInsyncReplicas());
        output.writeNumber(info.recoveryMinInsyncReplicas());
        output.writeNumber(info.handoverTarget());
        output.writeBoolean(info.recovering());
        output.writeNumber(info.forcedElectionEpoch());
        writeBrokerIds(info.addingReplicas(), output);
        // The constructor has replaced each null of the remaining components.
        output.writeBoolean(true);
        writeList(info.substitutes(), SUBSTITUTE_WRITER, output);
        output.writeBoolean(true);
        writeBrokerIds(info.incompleteReplicas(), output);
        output.writeBoolean(true);
        writeBrokerIds(info.supersededReplicas(), output);
        output.writeBoolean(true);
        PREFIXES.writeValue(info.deletedPrefixes(), output);
        output.writeBoolean(true);
        output.writeNumber(COMMIT_RULES.getTag(info.commitRule()));
        output.endRecord(lengthIndex);
    }

    @Override
    public MetadataRecord.Partition readComponents(Decoder input) {
        PartitionId id = CommonComponents.readPartitionId(input);
        int outerEndIndex = input.beginRecord();
        PartitionInfo info = new PartitionInfo(
                /* replicas= */ readBrokerIds(input),
                /* directories= */ readList(CommonComponents::readDirectoryId, input),
                /* targetReplicas= */ readBrokerIds(input),
                /* isr= */ readBrokerIds(input),
                /* leader= */ input.readInt(),
                /* leaderEpoch= */ input.readInt(),
                /* partitionEpoch= */ input.readInt(),
                /* minInsyncReplicas= */ input.readInt(),
                /* recoveryMinInsyncReplicas= */ input.readInt(),
                /* handoverTarget= */ input.readInt(),
                /* recovering= */ input.readBoolean(),
                /* forcedElectionEpoch= */ input.readInt(),
                /* addingReplicas= */ readBrokerIds(input),
                /* substitutes= */ input.readPresence() ? readList(SUBSTITUTE_READER, input) : null,
                /* incompleteReplicas= */ input.readPresence() ? readBrokerIds(input) : null,
                /* supersededReplicas= */ input.readPresence() ? readBrokerIds(input) : null,
                /* deletedPrefixes= */ input.readPresence() ? readPrefixes(input) : null,
                /* commitRule= */ input.readPresence() ? COMMIT_RULES.getConstant(input.readLong()) : null);
        input.endRecord(outerEndIndex);
        return new MetadataRecord.Partition(id, info);
    }

    private static DeletedPrefixes readPrefixes(Decoder input) {
        return input.skipBytes(EMPTY_PREFIXES_BYTES) ? DeletedPrefixes.EMPTY : PREFIXES.readValue(input);
    }

    private static void writeBrokerIds(List<Integer> brokerIds, Encoder output) {
        writeList(brokerIds, (brokerId, encoder) -> encoder.writeNumber(brokerId), output);
    }

    private static List<Integer> readBrokerIds(Decoder input) {
        return readList(Decoder::readInt, input);
    }
}
