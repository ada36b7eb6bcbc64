package io.runflat.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.MalformedDataException;
import io.runflat.common.codec.MessageCodec;
import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerMessage;
import io.runflat.control.protocol.ControllerStatus;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.control.protocol.RegisterBrokerRequest;
import io.runflat.metadata.MetadataRecord;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import java.util.List;
import java.util.stream.IntStream;

/** Each codec of the controllers either rejects its input as malformed, or decodes a value that it can encode again. */
class MessageCodecFuzzTest extends FuzzTest {
    private static final List<MessageCodec<?>> CODECS = List.of(
            ClientMessage.CODEC,
            ControllerMessage.CODEC,
            Heartbeat.CODEC,
            ControllerStatus.CODEC,
            MessageCodec.create(MetadataRecord.class),
            MessageCodec.create(CreateTopicsRequest.Response.class),
            MessageCodec.create(DescribeQuorumRequest.Response.class),
            MessageCodec.create(ElectLeadersRequest.Response.class),
            MessageCodec.create(RegisterBrokerRequest.Response.class),
            PeerProtocol.REQUEST_CODEC,
            PeerProtocol.RESPONSE_CODEC,
            PeerProtocol.STATUS_CODEC);

    /** A record of zero values, alone and after a tag. The format has no checksum, so coverage leads to the rest. */
    @Override
    protected List<byte[]> createSeeds() {
        byte[] record = new byte[17];
        record[0] = 2 * 16;
        byte[] taggedRecord = new byte[18];
        taggedRecord[0] = 2;
        taggedRecord[1] = 2 * 16;
        return IntStream.range(0, CODECS.size())
                .mapToObj(index ->
                        FuzzMessage.encodeInput(new FuzzMessage(index, record), new FuzzMessage(index, taggedRecord)))
                .toList();
    }

    @Override
    protected void runInput(byte[] input) {
        FuzzMessage.decodeInput(input)
                .forEach(message -> checkRoundTrip(message.selectFrom(CODECS), message.payload()));
    }

    private static <T> void checkRoundTrip(MessageCodec<T> codec, byte[] bytes) {
        T value;
        try {
            value = codec.decode(bytes);
        } catch (MalformedDataException _) {
            return;
        }
        byte[] encoded = codec.encode(value);
        assertThat(codec.encode(codec.decode(encoded))).isEqualTo(encoded);
    }
}
