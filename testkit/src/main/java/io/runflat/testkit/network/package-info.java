/** A simulated network behind the transport interface. */
@NullMarked
package io.runflat.testkit.network;

import org.jspecify.annotations.NullMarked;
