/** Fair sharing of event loops and worker threads between client connections. */
@NullMarked
package io.runflat.kafka.schedule;

import org.jspecify.annotations.NullMarked;
