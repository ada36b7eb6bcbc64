package io.runflat.common;

import java.util.Arrays;

/** One histogram per {@link RecordStage}. Thread-safe. */
public final class StageLatencies {
    private final LatencyHistogram[] histograms = new LatencyHistogram[RecordStage.values().length];

    public StageLatencies() {
        Arrays.setAll(histograms, _ -> new LatencyHistogram());
    }

    @SuppressWarnings("EnumOrdinal")
    public LatencyHistogram getHistogram(RecordStage stage) {
        return histograms[stage.ordinal()];
    }
}
