/** Decides each partition's leader, ISR and replicas. */
@NullMarked
package io.runflat.controller.partition;

import org.jspecify.annotations.NullMarked;
