/** Event loops and the internal transport on real threads and sockets. */
@NullMarked
package io.runflat.transport.netty;

import org.jspecify.annotations.NullMarked;
