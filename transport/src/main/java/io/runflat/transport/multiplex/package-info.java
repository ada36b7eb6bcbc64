/** Many connections over one socket. */
@NullMarked
package io.runflat.transport.multiplex;

import org.jspecify.annotations.NullMarked;
