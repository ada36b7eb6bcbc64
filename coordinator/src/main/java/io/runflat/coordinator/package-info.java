/** Runs a state machine on a replica of the offsets topic: replay, snapshots, leadership and confirmed responses. */
@NullMarked
package io.runflat.coordinator;

import org.jspecify.annotations.NullMarked;
