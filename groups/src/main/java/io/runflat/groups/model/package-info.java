/** The immutable requests, results and settings of consumer groups. */
@NullMarked
package io.runflat.groups.model;

import org.jspecify.annotations.NullMarked;
