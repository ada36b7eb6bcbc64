/** The immutable cluster image and the records that change it. */
@NullMarked
package io.runflat.metadata;

import org.jspecify.annotations.NullMarked;
