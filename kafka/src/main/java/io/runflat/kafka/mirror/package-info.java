/** Checks a copy that MirrorMaker 2 has made, as a client of both clusters. No broker runs this code. */
@NullMarked
package io.runflat.kafka.mirror;

import org.jspecify.annotations.NullMarked;
