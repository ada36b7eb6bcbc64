package io.runflat.controller.broker;

/** The highest reported value of a counter, and the time for which it has not risen although it should have. */
final class ProgressTimer {
    private long value;
    private long stallMs;

    void recordValue(long reportedValue) {
        if (reportedValue > value) {
            value = reportedValue;
            stallMs = 0;
        }
    }

    void resetStall() {
        stallMs = 0;
    }

    void advanceTime(long elapsedMs, boolean isProgressExpected) {
        stallMs = isProgressExpected ? stallMs + elapsedMs : 0;
    }

    long getValue() {
        return value;
    }

    long getStallMs() {
        return stallMs;
    }
}
