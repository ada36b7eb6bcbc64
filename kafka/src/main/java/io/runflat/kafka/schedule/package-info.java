/**
 * Fair sharing of event loops and worker threads between client connections.
 *
 * <p>A consumer whose last Fetch reached a byte limit yields like a client that pipelines. The kinds of work, their
 * threads and their shares of those threads are:
 *
 * <ul>
 *   <li>A connection's turn: up to 16 requests or 16 KiB; 512 partitions of a Fetch; 512 KiB of a response. Runs on its
 *       shard. Share: all, in slices between polls of the sockets. A slice lasts as long as the loop's other work
 *       before it, from 0.5 to 50 ms.
 *   <li>Sending a shared Metadata response above 64 KiB; appends beyond a request's first 512; a Fetch that adds over
 *       512 of a shard's partitions to its session; DescribeLogDirs; DescribeProducers. Runs on the shard. Share: a
 *       quarter.
 *   <li>Decoding over 4,096 fields or 512 strings; admin APIs; responses of over 512 items; a Fetch of over 2,048
 *       partitions. Runs on {@code request-N}. Share: a quarter.
 *   <li>Validating a request that decompresses to over 256 KiB; to over 4 MiB. Runs on {@code decompression-N};
 *       {@code bulk-decompression-N}. Share: all.
 *   <li>Searching a batch for a timestamp. Runs on {@code lookup-N}. Share: half.
 *   <li>Matching the pattern of ListTransactions, in slices. Runs on {@code pattern-0}. Share: a quarter.
 *   <li>Opening new replicas and deleting logs, 64 at a time. Runs on the shard. Share: half.
 *   <li>Admin requests, which brokers send in parts of about 2,000 elements or partitions. One topic is never split.
 *       Runs on the controller. Share: half.
 * </ul>
 */
@NullMarked
package io.runflat.kafka.schedule;

import org.jspecify.annotations.NullMarked;
