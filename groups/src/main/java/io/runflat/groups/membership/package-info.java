/** The classic rebalance protocol. */
@NullMarked
package io.runflat.groups.membership;

import org.jspecify.annotations.NullMarked;
