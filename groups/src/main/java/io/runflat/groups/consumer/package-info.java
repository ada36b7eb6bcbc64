/** The consumer group protocol (KIP-848), in which the coordinator assigns partitions through heartbeats. */
@NullMarked
package io.runflat.groups.consumer;

import org.jspecify.annotations.NullMarked;
