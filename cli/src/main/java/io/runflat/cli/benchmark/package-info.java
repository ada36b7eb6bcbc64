/** The benchmark of real controller processes under simulated brokers. */
@NullMarked
package io.runflat.cli.benchmark;

import org.jspecify.annotations.NullMarked;
