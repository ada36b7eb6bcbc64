/** The broker's side of the controller protocol. */
@NullMarked
package io.runflat.lifecycle;

import org.jspecify.annotations.NullMarked;
