/** The read-only overview page of a broker's metrics listener. */
@NullMarked
package io.runflat.server.overview;

import org.jspecify.annotations.NullMarked;
