/** The interface to the consensus log, which Ratis and the simulator implement, and the entries written to it. */
@NullMarked
package io.runflat.control.log;

import org.jspecify.annotations.NullMarked;
