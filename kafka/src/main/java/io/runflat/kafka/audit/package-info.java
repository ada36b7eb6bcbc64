/** Audit events for the admin requests of Kafka clients. */
@NullMarked
package io.runflat.kafka.audit;

import org.jspecify.annotations.NullMarked;
