/** Translates the Kafka APIs of consumer groups to calls of the group coordinators. */
@NullMarked
package io.runflat.kafka.group;

import org.jspecify.annotations.NullMarked;
