/**
 * Computes which member of a consumer group should own each partition. A large computation runs in slices, in a fair
 * queue with those of other groups.
 */
@NullMarked
package io.runflat.groups.assignment;

import org.jspecify.annotations.NullMarked;
