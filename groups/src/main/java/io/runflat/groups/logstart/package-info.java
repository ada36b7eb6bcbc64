/** Asks partition leaders for their log start, which replaces a committed position in a deleted topic. */
@NullMarked
package io.runflat.groups.logstart;

import org.jspecify.annotations.NullMarked;
