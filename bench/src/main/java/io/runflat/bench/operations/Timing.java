package io.runflat.bench.operations;

import java.time.Duration;

/** One phase of one run. {@code brokerCpu} is user and system time, summed over the brokers. */
record Timing(Duration elapsed, Duration brokerCpu) {}
