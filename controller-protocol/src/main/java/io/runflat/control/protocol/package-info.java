/** The requests that brokers and tools send to the active controller. */
@NullMarked
package io.runflat.control.protocol;

import org.jspecify.annotations.NullMarked;
