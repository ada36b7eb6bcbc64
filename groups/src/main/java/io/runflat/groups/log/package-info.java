/** The replicated state of groups: its entries in the offsets topic, and the store that results from them. */
@NullMarked
package io.runflat.groups.log;

import org.jspecify.annotations.NullMarked;
