/** The rule that orders requests without an epoch: admin requests, offset commits and deletions of offsets. */
@NullMarked
package io.runflat.control.ordering;

import org.jspecify.annotations.NullMarked;
