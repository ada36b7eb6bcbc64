# Memory that grows with the number of connections

## Problem

Each pool let a connection exceed it by a fixed allowance, so that one client could not block all others. The allowances were 256 KiB for requests, 64 KiB for each kind of response and 128 KiB for results,
and a connection is planned with 128 KiB of the machine. Three eighths of `max.connections` [ended a broker](../bugs/load-4-produce-burst-exhausts-direct-memory.md) with ordinary requests.

## Options for requests

| Option | Result |
|---|---|
| A lower `max.connections` | Not built. It would be 2,000 per GiB, for a state that is rare |
| Charge the declared size of every request before reading it | Not built. One idle client with a size prefix of 100 MiB would stop all others, also while the pool is empty |
| Keep the single connection that may exceed the pool, and shrink the allowance | Not built. Waiting connections poll for that permission, in no order, and it ends before the request's bytes are released |
| An allowance of 2 KiB, and two queues that admit whole requests | Chosen. Heartbeats, Metadata and most Fetch requests fit the allowance. An admitted request needs nothing more, so incomplete requests cannot deadlock |

A reservation lasts until the request's bytes are released or the pool covers them. The queues are used only while the pool is exhausted, so the main path has none.

A request in a queue is not closed as stalled while that queue advances. Exempting every waiting request would be wrong: clients that never complete would then leave one at a time, after 20 s each.

## Requests that hold a reserve without progress

The first design assumed that an admitted request completes soon. [Throttled](../bugs/throttled-client-starves-others.md) and [stalled](../bugs/stalled-frames-block-small-requests.md) ones did not.

| Option | Result |
|---|---|
| Release the reservation of a request that waits | Not built. Its bytes remain, so the bound is lost |
| A third reserve for throttled requests | Not built. It costs another *P*, and one quota would delay another |
| Apply the quota before a request enters the queue | Not built. A whole burst would pass before its first request is charged |
| Apply the quota at the grant, from the first bytes of the frame | Chosen. Another client's highest latency fell from 17 s to 0.25 s |
| Admit only frames that are complete in the socket | Not built. A frame can exceed the socket's buffer, and TLS hides its size |
| Close a holder after 2 s without progress, and grant its bytes to the newest requests | Chosen. 38.6 s fell to 1.7 s. In arrival order, each reserve's worth of stalled frames would add 2 s |

[Slow clients](../bugs/slow-frames-block-other-requests.md) evaded that rule.

| Option | Result |
|---|---|
| A deadline of 2 s for each admitted frame | Not built. If all clients are slow, none would ever complete a request |
| Prefer connections whose earlier frames arrived quickly | Not built. A new connection has no history |
| A quarter of each reserve for frames that are complete in the socket | Chosen. As an additional queue it may miss a frame, so the objections to the fifth option above do not apply |

## The resulting bounds

With the defaults of that time, *P* was 1/32 of the memory, from 32 to 256 MiB. These are counted, not measured. [One budget](memory-budget.md) has replaced them.

| Use | Bound | With 1 GiB |
|---|---|---|
| Requests | 3 *P*, or up to 5 *P* with batches that wait for an append, plus one request of `socket.request.max.bytes` | 160 + 100 MiB |
| Fetch responses | 3 *P* | 96 MiB |
| Other responses | 1.5 *P*, plus one response per worker | 48 MiB |
| Allowances | About 8 KiB per connection | 64 MiB |
| Storage | 125% of a quarter of the memory | 320 MiB |
| Heap | A quarter of the memory | 256 MiB |

Direct memory outside storage thus stays below its limit of three quarters. The sum is 1,044 MiB, so the machine is too small only if everything peaks at once, beside a request of 100 MiB.
A read buffer may be twice as large as its charged bytes. TLS adds up to two records of 16 KiB per connection, and a partial record keeps its read buffer; neither is charged.
