/** Client traffic for the training run of the ahead-of-time cache. */
@NullMarked
package io.runflat.kafka.training;

import org.jspecify.annotations.NullMarked;
