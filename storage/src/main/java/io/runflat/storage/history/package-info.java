/** The state that a log derives from its markers and batches, and that outlives their retention. */
@NullMarked
package io.runflat.storage.history;

import org.jspecify.annotations.NullMarked;
