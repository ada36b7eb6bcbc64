/** Fuzz targets that run both as unit tests and under Jazzer. */
@NullMarked
package io.runflat.testkit.fuzz;

import org.jspecify.annotations.NullMarked;
