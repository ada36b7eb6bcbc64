/** Reads and validates a node's properties file. */
@NullMarked
package io.runflat.server.config;

import org.jspecify.annotations.NullMarked;
