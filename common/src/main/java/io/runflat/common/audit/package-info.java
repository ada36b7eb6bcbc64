/** The events of the audit log, and their format. */
@NullMarked
package io.runflat.common.audit;

import org.jspecify.annotations.NullMarked;
