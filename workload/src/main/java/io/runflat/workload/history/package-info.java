/** What clients sent, were acknowledged and read, and the checks on it. Independent of the Kafka client. */
@NullMarked
package io.runflat.workload.history;

import org.jspecify.annotations.NullMarked;
