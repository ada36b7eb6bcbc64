/** Audit events for the admin requests that the controller receives, and for their changes. */
@NullMarked
package io.runflat.controller.audit;

import org.jspecify.annotations.NullMarked;
