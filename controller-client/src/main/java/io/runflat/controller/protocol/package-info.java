/** The requests that brokers and tools send to the active controller. */
@NullMarked
package io.runflat.controller.protocol;

import org.jspecify.annotations.NullMarked;
