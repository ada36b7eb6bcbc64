/**
 * The memory limits of client connections.
 *
 * <p>docs/reference/limits.md has the limits that an ordinary client can reach. These are the details and the remaining
 * ones. A request is estimated at 256 bytes of heap per integer or length field, plus its strings. Unknown tagged
 * fields are skipped.
 *
 * <ul>
 *   <li>Client connections: {@code max.connections}, {@code max.connections.per.ip}. The default is three quarters of
 *       the limit of open files, and at most one per 128 KiB of memory and per 32 KiB of heap. A closed connection
 *       counts until its requests have completed. At least 384 descriptors, or half of a smaller limit, stay reserved.
 *       At the limit, a new connection is closed.
 *   <li>Connections to an inter-broker or controller listener that have not shown their protocol: a sixteenth of the
 *       limit of open files, from 16 to 8,192. At the limit, the oldest is closed.
 *   <li>New connections: a listener accepts 2,000 per second, or 1,000 with TLS. A broker starts 500 per second after a
 *       burst of 1,000, and 200 while its shards' timers are over 2 ms late. At the limit, they wait.
 *   <li>Before login: {@code sasl.server.max.receive.size}, {@code connection.authentication.timeout.ms}; 4,096 bytes
 *       for the first SCRAM message, and 256 characters for its nonce. At the limit, the connection closes.
 *   <li>Structure: 65,536 elements in an array; 1,000,000 fields, or 131,072 in Produce; a quarter of the heap. At the
 *       limit, the connection closes.
 *   <li>Decoding: 2 s; keys that would cost the hash tables of the codec about 0.7 s; 256 names with one hash code; 256
 *       repetitions of one topic, partition index or setting in an array of a Produce, CreateTopics, AlterConfigs or
 *       similar request. At the limit, the connection closes.
 *   <li>String: 32,767 bytes, where a byte that is not UTF-8 counts as three. At the limit, the connection closes.
 *   <li>In flight on a connection: 1,024 requests, 32 MiB of requests, or 1 MiB of unsent responses. One Fetch, and one
 *       request whose response can be far larger than itself. At the limit, the broker stops reading that connection.
 *   <li>Received bytes, including batches that wait for an append: {@code queued.max.request.bytes}. At the limit, only
 *       connections with nothing in flight are read. A request above 2 KiB waits in turn for a reserve of the same
 *       size, of which there is one for requests up to 64 KiB and one for larger ones. A request that stays incomplete
 *       for 20 to 30 s closes its connection, unless waiting batches delay it or its reserve's queue advances. A
 *       Produce request waits for its quota before it uses a reserve. A request that uses one, and receives less than 2
 *       KiB or 1/16 of its rest in 2 s while others wait, closes its connection. A quarter of each reserve is for
 *       requests that are complete in their socket.
 *   <li>Unread input of a connection that its client has closed: twice {@code queued.max.request.bytes}, or more while
 *       all received bytes are below three times that. At the limit, the rest of that input is discarded.
 *   <li>Batches that wait for an append: half of {@code queued.max.request.bytes}. At the limit, their connections are
 *       not read. At twice the setting, all requests above 64 KiB wait, and further batches keep their request's part
 *       of a reserve.
 *   <li>Requests in progress: an eighth of the heap each for Produce, Fetch and the rest. A connection with nothing in
 *       flight may exceed it by half with up to 1,000 fields, and may always send 64 fields with 2 KiB of strings. At
 *       the limit, requests wait. After 10 s, one other than Produce and Fetch closes its connection.
 *   <li>Results above 8 KiB: the same eighth as the other requests, and half as much again for those up to 250 KiB. At
 *       the limit, OffsetFetch, DescribeGroups, ListGroups and ListTransactions get
 *       {@code COORDINATOR_LOAD_IN_PROGRESS}, and DescribeConfigs and DescribeProducers
 *       {@code THROTTLING_QUOTA_EXCEEDED}. For other APIs the connection closes.
 *   <li>Requests and responses behind a JoinGroup or SyncGroup that has waited for 20 s: 2 KiB, while their pool is
 *       exhausted. At the limit, the connection closes.
 *   <li>Waits: 60 s for Produce, Fetch and admin requests; 10 s for ListOffsets; 500 ms for a Fetch that starts while
 *       {@code fetch_heap} is exhausted. At the limit, {@code REQUEST_TIMED_OUT}, or an empty Fetch response.
 *   <li>Unsent Fetch responses: {@code queued.max.response.bytes}. At the limit, they shrink to 64 KiB. At twice the
 *       limit a larger first batch is withheld, and at three times the limit all records. A response that stays unread
 *       for 20 to 30 s closes its connection.
 *   <li>Unsent other responses: half of {@code queued.max.response.bytes}, in addition. At the limit, one above 64 KiB,
 *       and at three times the limit one above 2 KiB, waits for up to 10 s, and then closes its connection. One that
 *       stays unread for 3 to 13 s closes its connection.
 *   <li>Shared Metadata responses: 1/32 of the heap. At the limit, whole responses are dropped first, and then the
 *       encoded topics.
 *   <li>Record errors in a Produce response: two per batch, and 10,000 more per request while {@code produce_heap} and
 *       {@code other_responses} are not exhausted. At the limit, clients report the unlisted invalid records like the
 *       valid ones of that batch.
 *   <li>Requests that decompress to over 4 MiB at once: one per two shards, and one per 512 MiB of heap. At the limit,
 *       they wait in turn.
 *   <li>Unknown partitions in a connection's recent non-idempotent Produce requests: 1,024. At the limit, the
 *       connection closes.
 *   <li>Refused batches that connections remember: an eighth of the heap, at 256 bytes each. At the limit, a connection
 *       that needs more than 16 closes.
 *   <li>Lookups by timestamp at once: four per shard and directory, and 1/32 of the heap at {@code max.message.bytes}
 *       each. One thread per 512 MiB of heap decompresses them. At the limit, connections take turns, and the one with
 *       the fewest left gets every second.
 *   <li>Fetch sessions: an eighth of the heap, at 256 bytes per partition. At the limit, new clients are served without
 *       a session.
 * </ul>
 */
@NullMarked
package io.runflat.kafka.memory;

import org.jspecify.annotations.NullMarked;
