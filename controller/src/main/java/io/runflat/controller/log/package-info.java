/** The narrow interface to the consensus log, which Ratis and the simulator implement. */
@NullMarked
package io.runflat.controller.log;

import org.jspecify.annotations.NullMarked;
