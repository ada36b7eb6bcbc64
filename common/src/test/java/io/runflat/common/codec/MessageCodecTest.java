package io.runflat.common.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.MalformedDataException;
import io.runflat.common.WireTag;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
    enum Color {
        @WireTag(1)
        GREEN,
        @WireTag(0)
        RED
    }

    enum Untagged {
        ONLY
    }

    enum Ambiguous {
        @WireTag(3)
        FIRST,
        @WireTag(3)
        SECOND
    }

    sealed interface Shape {
        @WireTag(7)
        record Circle(int radius) implements Shape {}

        @WireTag(2)
        record Label(String text, @Nullable Color color) implements Shape {}
    }

    record Message(
            boolean flag,
            byte tiny,
            short small,
            long large,
            List<Shape> shapes,
            Map<String, List<Long>> table,
            @Nullable List<Integer> absent,
            byte @Nullable [] bytes) {}

    record VersionOne(int id) {}

    record VersionTwo(int id, @Nullable String name) {}

    record Recursive(List<Recursive> children) {}

    record Unsupported(double value) {}

    private static final MessageCodec<Message> CODEC = MessageCodec.create(Message.class);
    private static final Message MESSAGE = new Message(
            true,
            Byte.MIN_VALUE,
            Short.MAX_VALUE,
            Long.MIN_VALUE,
            List.of(new Shape.Circle(-1), new Shape.Label("größe".repeat(40), Color.GREEN), new Shape.Label("", null)),
            Map.of("b", List.of(Long.MAX_VALUE), "a", List.of()),
            null,
            new byte[] {1, 2, 3});

    @Test
    void partialDecodingOmitsSkippedRecordsAndReadsWhatFollows() {
        Message decoded = CODEC.decodePartially(CODEC.encode(MESSAGE), Shape.Label.class::equals);

        assertThat(decoded.shapes()).containsExactly(new Shape.Circle(-1));
        assertThat(decoded.table()).isEqualTo(MESSAGE.table());
    }

    @Test
    void decodesWhatItEncoded() {
        assertThat(CODEC.decode(CODEC.encode(MESSAGE)))
                .usingRecursiveComparison()
                .isEqualTo(MESSAGE);
    }

    @Test
    void keepsTheReleasedFormat() {
        byte[] bytes = MessageCodec.create(Shape.class).encode(new Shape.Label("hi", Color.GREEN));
        assertThat(HexFormat.of().formatHex(bytes)).isEqualTo("040a0468690102");
    }

    @Test
    void readsRecordsOfOlderAndNewerVersions() {
        MessageCodec<VersionOne> older = MessageCodec.create(VersionOne.class);
        MessageCodec<VersionTwo> newer = MessageCodec.create(VersionTwo.class);
        assertThat(older.decode(newer.encode(new VersionTwo(5, "name")))).isEqualTo(new VersionOne(5));
        assertThat(newer.decode(older.encode(new VersionOne(5)))).isEqualTo(new VersionTwo(5, null));
    }

    @Test
    void rejectsTruncatedAndTrailingBytes() {
        byte[] bytes = CODEC.encode(MESSAGE);
        for (int length = 0; length <= bytes.length + 1; length++) {
            byte[] input = Arrays.copyOf(bytes, length);
            if (length != bytes.length) {
                assertThatThrownBy(() -> CODEC.decode(input)).isInstanceOf(MalformedDataException.class);
            }
        }
    }

    @Test
    void encodesEnumConstantsByTagRatherThanByOrder() {
        assertThat(MessageCodec.create(Color.class).encode(Color.GREEN)).containsExactly(2);
        assertThat(MessageCodec.create(Color.class).decode(new byte[] {0})).isEqualTo(Color.RED);
    }

    @Test
    void rejectsEnumWithoutUniqueTags() {
        assertThatThrownBy(() -> MessageCodec.create(Untagged.class)).hasMessageContaining("Untagged.ONLY");
        assertThatThrownBy(() -> MessageCodec.create(Ambiguous.class)).hasMessageContaining("Ambiguous.SECOND");
    }

    @Test
    void rejectsUnknownTagAndOversizedLength() {
        for (String hex : List.of("060200", "04060001" + "04", "040afeffffff0f", "040602ff00")) {
            assertThatThrownBy(() -> MessageCodec.create(Shape.class)
                            .decode(HexFormat.of().parseHex(hex)))
                    .as(hex)
                    .isInstanceOf(MalformedDataException.class);
        }
    }

    @Test
    void throwsOnlyMalformedDataExceptionForCorruptInput() {
        Random random = new Random(1);
        int rejectionCount = 0;
        for (int iteration = 0; iteration < 20_000; iteration++) {
            byte[] bytes = CODEC.encode(MESSAGE);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                assertThat(CODEC.decode(bytes)).isNotNull();
            } catch (MalformedDataException expected) {
                rejectionCount++;
            }
        }
        assertThat(rejectionCount).isPositive();
    }

    @Test
    void rejectsTypesWithoutFormat() {
        assertThatThrownBy(() -> MessageCodec.create(Recursive.class)).hasMessageContaining("recursive");
        assertThatThrownBy(() -> MessageCodec.create(Unsupported.class)).hasMessageContaining("double");
    }
}
