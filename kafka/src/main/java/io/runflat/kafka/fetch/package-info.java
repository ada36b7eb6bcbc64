/** Fetch: sessions, long polls and reads across shards. */
@NullMarked
package io.runflat.kafka.fetch;

import org.jspecify.annotations.NullMarked;
