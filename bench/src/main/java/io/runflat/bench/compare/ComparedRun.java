package io.runflat.bench.compare;

import io.runflat.workload.report.Measurements;
import io.runflat.workload.report.RunReport;
import org.jspecify.annotations.Nullable;

/**
 * One run of one system.
 *
 * @param report absent if the run could not be completed
 */
record ComparedRun(String system, int repetition, @Nullable RunReport report) {
    @Nullable
    Measurements findMeasurements() {
        return report == null ? null : report.measurements();
    }
}
