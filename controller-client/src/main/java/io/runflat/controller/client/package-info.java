/** The broker's side of the controller protocol. */
@NullMarked
package io.runflat.controller.client;

import org.jspecify.annotations.NullMarked;
