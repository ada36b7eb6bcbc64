package io.runflat.workload.report;

import io.runflat.local.CommandException;
import io.runflat.workload.latency.LatencyRecorder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** @param histogram the samples in microseconds, in HdrHistogram's compressed encoding and Base64 */
public record Latency(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs, String histogram) {
    public static final Latency EMPTY = summarizeHistogram(LatencyRecorder.createHistogram());

    private static final double MICROS_PER_MILLI = 1000;

    public static Latency summarizeHistogram(Histogram samples) {
        ByteBuffer encoded = ByteBuffer.allocate(samples.getNeededByteBufferCapacity());
        int length = samples.encodeIntoCompressedByteBuffer(encoded);
        return new Latency(
                samples.getTotalCount(),
                samples.getValueAtPercentile(50) / MICROS_PER_MILLI,
                samples.getValueAtPercentile(99) / MICROS_PER_MILLI,
                samples.getValueAtPercentile(99.9) / MICROS_PER_MILLI,
                samples.getMaxValue() / MICROS_PER_MILLI,
                Base64.getEncoder().encodeToString(Arrays.copyOf(encoded.array(), length)));
    }

    public static Latency summarizeHistograms(Stream<Histogram> histograms) {
        Histogram sum = LatencyRecorder.createHistogram();
        histograms.forEach(sum::add);
        return summarizeHistogram(sum);
    }

    /** Pools the samples. */
    Latency mergeWith(Latency other) {
        return summarizeHistograms(Stream.of(decodeHistogram(), other.decodeHistogram()));
    }

    private Histogram decodeHistogram() {
        try {
            return Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(histogram)), 0);
        } catch (DataFormatException | IllegalArgumentException e) {
            throw new CommandException("A report holds an invalid histogram", e);
        }
    }
}
