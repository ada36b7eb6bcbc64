/** The benchmark of real controller processes under simulated brokers. */
@NullMarked
package io.runflat.bench.controller;

import org.jspecify.annotations.NullMarked;
