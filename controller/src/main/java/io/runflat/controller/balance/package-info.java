/** Executes drains and rebalances, and keeps replicas, disk space and load balanced. */
@NullMarked
package io.runflat.controller.balance;

import org.jspecify.annotations.NullMarked;
