/** Runs a node on real threads, sockets and disks. */
@NullMarked
package io.runflat.server.process;

import org.jspecify.annotations.NullMarked;
