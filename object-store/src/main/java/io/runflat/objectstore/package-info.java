/** The object stores of tiered storage, on blocking clients with bounded thread pools. */
@NullMarked
package io.runflat.objectstore;

import org.jspecify.annotations.NullMarked;
