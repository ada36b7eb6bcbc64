/** Computes which member of a consumer group should own each partition. It has no state and runs on any thread. */
@NullMarked
package io.runflat.groups.assignment;

import org.jspecify.annotations.NullMarked;
