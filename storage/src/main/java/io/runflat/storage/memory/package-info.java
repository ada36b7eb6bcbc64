/** The off-heap memory that holds the newest batches of each log. */
@NullMarked
package io.runflat.storage.memory;

import org.jspecify.annotations.NullMarked;
