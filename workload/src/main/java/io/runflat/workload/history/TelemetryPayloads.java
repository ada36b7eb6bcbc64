package io.runflat.workload.history;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates vehicle telemetry: each payload has consecutive readings of signals that follow a random walk. */
final class TelemetryPayloads {
    private static final int VEHICLE_COUNT = 300_000;
    private static final long START_TIME_MS = 1_800_000_000_000L;
    private static final int VARINT = 0;
    private static final int FIXED_32 = 5;

    /** Values are integers in units of the last of {@code decimalCount} digits. */
    private record Signal(String name, long minimum, long maximum, long maxStep, int decimalCount) {}

    private static final List<Signal> SIGNALS = List.of(
            new Signal("timestamp", START_TIME_MS, START_TIME_MS + 3_600_000, 1_000, 0),
            new Signal("latitude", 30_000_000, 48_000_000, 250, 6),
            new Signal("longitude", -122_000_000, -75_000_000, 250, 6),
            new Signal("altitude_m", 0, 1_500, 1, 0),
            new Signal("heading_deg", 0, 359, 3, 0),
            new Signal("speed_kph", 0, 1_100, 15, 1),
            new Signal("engine_rpm", 600, 2_200, 40, 0),
            new Signal("engine_load_pct", 0, 100, 4, 0),
            new Signal("throttle_position_pct", 0, 100, 5, 0),
            new Signal("fuel_level_pct", 5, 100, 0, 0),
            new Signal("coolant_temperature_c", 78, 98, 0, 0),
            new Signal("battery_voltage", 268, 284, 1, 1),
            new Signal("odometer_km", 10_000, 900_000, 0, 0),
            new Signal("gear", 1, 12, 0, 0),
            new Signal("satellite_count", 7, 14, 0, 0),
            new Signal("active_fault_count", 0, 0, 0, 0));

    private final RandomGenerator random;

    TelemetryPayloads(RandomGenerator random) {
        this.random = random;
    }

    /** Fills the rest of {@code output}. The last reading has the signals that fit, and spaces follow the document. */
    void writeJson(ByteBuffer output) {
        String ending = "}]}";
        StringBuilder text =
                new StringBuilder("{\"vehicle_id\":\"truck-" + random.nextInt(VEHICLE_COUNT) + "\",\"readings\":[{");
        long[] values = drawValues();
        for (int fieldCount = 0; ; fieldCount++) {
            int index = fieldCount % SIGNALS.size();
            Signal signal = SIGNALS.get(index);
            String field = (fieldCount == 0 ? "" : index == 0 ? "},{" : ",") + '"' + signal.name() + "\":"
                    + BigDecimal.valueOf(advanceValue(values, index), signal.decimalCount())
                            .toPlainString();
            if (text.length() + field.length() + ending.length() > output.remaining()) {
                break;
            }
            text.append(field);
        }
        text.append(ending).repeat(' ', Math.max(0, output.remaining() - text.length()));
        output.put(text.toString().getBytes(StandardCharsets.US_ASCII), 0, output.remaining());
    }

    /**
     * Fills the rest of {@code output} with repeated fields: floats and zigzag varints. The last field may be cut off.
     */
    void writeBinary(ByteBuffer output) {
        ByteBuffer message =
                ByteBuffer.allocate(output.remaining() + 2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        writeVarint(message, (SIGNALS.size() + 1L) << 3 | VARINT);
        writeVarint(message, random.nextInt(VEHICLE_COUNT));
        long[] values = drawValues();
        for (int index = 0; message.position() < output.remaining(); index = (index + 1) % SIGNALS.size()) {
            int decimalCount = SIGNALS.get(index).decimalCount();
            long value = advanceValue(values, index);
            writeVarint(message, (index + 1L) << 3 | (decimalCount == 0 ? VARINT : FIXED_32));
            if (decimalCount == 0) {
                writeVarint(message, value << 1 ^ value >> 63);
            } else {
                message.putFloat((float) (value / Math.pow(10, decimalCount)));
            }
        }
        output.put(message.array(), 0, output.remaining());
    }

    private long[] drawValues() {
        return SIGNALS.stream()
                .mapToLong(signal -> random.nextLong(signal.minimum(), signal.maximum() + 1))
                .toArray();
    }

    /** The first signal is the time, which only rises. */
    private long advanceValue(long[] values, int index) {
        Signal signal = SIGNALS.get(index);
        long step = random.nextLong(index == 0 ? 1 : -signal.maxStep(), signal.maxStep() + 1);
        values[index] =
                Math.clamp(values[index] + step, signal.minimum(), index == 0 ? Long.MAX_VALUE : signal.maximum());
        return values[index];
    }

    private static void writeVarint(ByteBuffer output, long value) {
        long remaining = value;
        for (; remaining >>> 7 != 0; remaining >>>= 7) {
            output.put((byte) (remaining | 0x80));
        }
        output.put((byte) remaining);
    }
}
