/** Attributes the bytes of Produce requests and Fetch responses to topics, client IDs and users, in bounded memory. */
@NullMarked
package io.runflat.kafka.traffic;

import org.jspecify.annotations.NullMarked;
