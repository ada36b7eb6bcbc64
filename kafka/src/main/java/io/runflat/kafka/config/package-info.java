/** The settings that the server and its API handlers share. */
@NullMarked
package io.runflat.kafka.config;

import org.jspecify.annotations.NullMarked;
