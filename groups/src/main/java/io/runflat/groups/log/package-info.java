/** The replicated state of groups: its entries in the offsets topic, their replay, and snapshots. */
@NullMarked
package io.runflat.groups.log;

import org.jspecify.annotations.NullMarked;
