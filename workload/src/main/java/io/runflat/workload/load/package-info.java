/** The open-loop load generator, on the stock Java client. */
@NullMarked
package io.runflat.workload.load;

import org.jspecify.annotations.NullMarked;
