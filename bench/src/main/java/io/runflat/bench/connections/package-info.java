/** Load from more connections and idempotent producers than one process can hold as stock clients. */
@NullMarked
package io.runflat.bench.connections;

import org.jspecify.annotations.NullMarked;
