/** A run's result: its JSON form, its text form and the merging of shards. */
@NullMarked
package io.runflat.workload.report;

import org.jspecify.annotations.NullMarked;
