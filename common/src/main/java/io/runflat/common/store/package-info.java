/** The asynchronous object store interface that production and the simulator implement. */
@NullMarked
package io.runflat.common.store;

import org.jspecify.annotations.NullMarked;
