/** A cluster of node processes on this machine. */
@NullMarked
package io.runflat.local.cluster;

import org.jspecify.annotations.NullMarked;
