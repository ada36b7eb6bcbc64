/** The partition logs of a shard: their state, and their use of the WAL, the segments and the caches. */
@NullMarked
package io.runflat.storage.log;

import org.jspecify.annotations.NullMarked;
