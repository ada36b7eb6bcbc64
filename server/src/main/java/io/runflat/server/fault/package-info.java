/** Fault injection without root privileges. Unreachable unless {@code fault.injection.control.file} is set. */
@NullMarked
package io.runflat.server.fault;

import org.jspecify.annotations.NullMarked;
