/** Wires the production classes of a node over injected loops, disks and network, for processes and the simulator. */
@NullMarked
package io.runflat.server.node;

import org.jspecify.annotations.NullMarked;
