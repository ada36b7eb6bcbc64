/** Log compaction. Each replica compacts its own log; see docs/concepts/compaction.md. */
@NullMarked
package io.runflat.replication.compaction;

import org.jspecify.annotations.NullMarked;
