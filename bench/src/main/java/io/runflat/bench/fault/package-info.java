/** Scripted and random fault schedules on a local cluster. */
@NullMarked
package io.runflat.bench.fault;

import org.jspecify.annotations.NullMarked;
