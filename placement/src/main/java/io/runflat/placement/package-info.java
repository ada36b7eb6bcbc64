/** Chooses the brokers and directories of replicas. Reads the metadata and writes no records. */
@NullMarked
package io.runflat.placement;

import org.jspecify.annotations.NullMarked;
