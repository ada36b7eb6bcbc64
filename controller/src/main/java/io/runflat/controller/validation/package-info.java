/** The checks that a request passes before its first record is written. */
@NullMarked
package io.runflat.controller.validation;

import org.jspecify.annotations.NullMarked;
