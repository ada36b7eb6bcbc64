/** Registration, sessions and fencing of brokers. */
@NullMarked
package io.runflat.controller.broker;

import org.jspecify.annotations.NullMarked;
