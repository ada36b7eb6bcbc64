/** Message-oriented connections between nodes. */
@NullMarked
package io.runflat.transport;

import org.jspecify.annotations.NullMarked;
