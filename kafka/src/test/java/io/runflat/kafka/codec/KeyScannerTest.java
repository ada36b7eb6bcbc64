package io.runflat.kafka.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.Type;
import org.junit.jupiter.api.Test;

class KeyScannerTest {
    private static final int ELEMENT_COUNT = 33;

    /** The scanner sets each field of a large table's elements by reflection. */
    @Test
    void acceptsLargeTablesOfEveryApiAndVersion() {
        int scannedCount = 0;
        for (ApiKeys apiKey : ApiKeys.clientApis()) {
            for (short version : apiKey.allVersions()) {
                if (StructureLayout.findRequestLayout(apiKey, version) != null) {
                    Struct body = createStructure(apiKey.messageType.requestSchemas()[version]);
                    ByteBuffer buffer = ByteBuffer.allocate(body.sizeOf());
                    body.writeTo(buffer);
                    assertThatCode(() -> KeyScanner.checkKeys(apiKey, version, buffer.flip(), 1 << 30, false))
                            .as("%s version %d", apiKey, version)
                            .doesNotThrowAnyException();
                    scannedCount++;
                }
            }
        }
        assertThat(scannedCount).isGreaterThan(50);
    }

    private static Struct createStructure(Schema schema) {
        Struct structure = new Struct(schema);
        for (BoundField field : schema.fields()) {
            structure.set(field, createValue(field.def.type));
        }
        return structure;
    }

    private static Object createValue(Type type) {
        if (type instanceof Schema schema) {
            return createStructure(schema);
        }
        if (type.isArray()) {
            return IntStream.range(0, ELEMENT_COUNT)
                    .mapToObj(_ -> createValue(type.arrayElementType().orElseThrow()))
                    .toArray();
        }
        // A compact length of 1 stands for no bytes.
        byte firstByte = (byte) (type.toString().startsWith("COMPACT") ? 1 : 0);
        return type.read(ByteBuffer.allocate(16).put(0, firstByte));
    }
}
