/**
 * Implements the metadata log on Apache Ratis. Unlike the rest of the controller, this package has its own threads and
 * blocks on disks, so the simulator replaces it. docs/operations/controller-quorum.md describes its behavior.
 */
@NullMarked
package io.runflat.controller.raft;

import org.jspecify.annotations.NullMarked;
