/** The controller: a single-threaded state machine that turns requests and timeouts into metadata records. */
@NullMarked
package io.runflat.controller;

import org.jspecify.annotations.NullMarked;
