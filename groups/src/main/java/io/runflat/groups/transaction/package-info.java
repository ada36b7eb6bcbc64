/** The coordinator of transactions, and the offsets topic as their participant. */
@NullMarked
package io.runflat.groups.transaction;

import org.jspecify.annotations.NullMarked;
