package io.runflat.workload.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonParser;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordFormatTest {
    @ParameterizedTest
    @CsvSource({"random, 1000", "json, 1000", "binary, 1000", "json, 28", "binary, 28", "json, 40", "binary, 70000"})
    void anotherInstanceVerifiesEveryPayloadByte(PayloadKind kind, int recordSize) {
        ByteBuffer value = createValue(kind, recordSize);
        RecordFormat reader = new RecordFormat(7, recordSize, kind);

        assertThat(reader.hasValidPayload(value)).isTrue();
        for (int index = RecordFormat.HEADER_SIZE; index < recordSize; index += 1 + recordSize / 1_001) {
            value.put(index, (byte) ~value.get(index));
            assertThat(reader.hasValidPayload(value)).isFalse();
            value.put(index, (byte) ~value.get(index));
        }
    }

    @Test
    void jsonPayloadIsOneDocument() {
        String payload = StandardCharsets.US_ASCII
                .decode(createValue(PayloadKind.json, 1_000).position(RecordFormat.HEADER_SIZE))
                .toString();

        assertThat(JsonParser.parseString(payload).getAsJsonObject().getAsJsonArray("readings"))
                .hasSizeGreaterThan(1);
        assertThat(payload.stripTrailing()).hasSizeGreaterThan(930);
    }

    private static ByteBuffer createValue(PayloadKind kind, int recordSize) {
        ByteBuffer value = ByteBuffer.allocate(recordSize);
        new RecordFormat(7, recordSize, kind).writeValue(value, 0, 1, 2, 3, 4);
        return value;
    }
}
