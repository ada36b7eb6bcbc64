/** The admin APIs. Changes are forwarded to the controller, and descriptions come from the broker's image. */
@NullMarked
package io.runflat.kafka.admin;

import org.jspecify.annotations.NullMarked;
