/** The objects of tiered storage: their format, uploads, reads and deletion. */
@NullMarked
package io.runflat.storage.remote;

import org.jspecify.annotations.NullMarked;
