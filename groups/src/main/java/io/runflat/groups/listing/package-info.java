/** A broker's response to ListGroups, which it assembles from the coordinators of all offsets partitions. */
@NullMarked
package io.runflat.groups.listing;

import org.jspecify.annotations.NullMarked;
