/**
 * The replicas' side of tiered storage: uploads, retention and reads of remote offsets.
 *
 * <ul>
 *   <li>Upload: an object holds one partition's batches below the last stable offset. It starts at 16 MiB, after 15
 *       minutes or {@code local.retention.ms}, or when a replica has joined, and is read back before it counts.
 *   <li>Manifest: each object's footer lists earlier objects. A replica stores only the head, which refers to the
 *       newest one; the controller stores nothing per object.
 *   <li>Eviction: a replica deletes a segment only below its own durable head.
 *   <li>Read: chunks of 512 KiB are verified and decompressed off the event loops. A sequential reader gets up to 32
 *       MiB of read-ahead, within {@code remote.storage.memory.bytes}.
 *   <li>Collection: the leader stores its log start in the metadata, within 6 hours, and 10 s later deletes the objects
 *       below it. A deleted topic gets a permanent tombstone, and its objects go after 10 s. Both repeat daily, and
 *       pause under {@code retain.unassigned.logs}.
 * </ul>
 *
 * <p>{@code spec/tiering.pml} and the simulator's {@code --tiered} runs check these rules.
 */
@NullMarked
package io.runflat.replication.remote;

import org.jspecify.annotations.NullMarked;
