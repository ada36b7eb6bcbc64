/** Who a client is, and the limits that apply to it. */
@NullMarked
package io.runflat.kafka.security;

import org.jspecify.annotations.NullMarked;
