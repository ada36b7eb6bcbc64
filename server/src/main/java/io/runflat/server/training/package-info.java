/** The run from which the JVM builds its ahead-of-time cache. */
@NullMarked
package io.runflat.server.training;

import org.jspecify.annotations.NullMarked;
