# The order of catch-up

## Problem

At 1.5 M messages/s on 60 brokers, one directory was degraded for 12 s. Five minutes later 68 of its 300 replicas were still
outside the ISR, and retention had overtaken them 265 times. Catch-up is limited to a share of the follower's event loop, and
the streams shared that rate equally. A stream whose partition grows faster than its share never ends, so it never gives its
share back.

## Options

| Option | Assessment |
|---|---|
| A higher catch-up rate | Moves the threshold, and costs the latency that the limit protects. Not built |
| Smallest backlog first, among the streams that can send | Chosen. A stream that waits for the disk or for a repair blocks no other |
| Only the few smallest streams may read | Would also order a catch-up that the leader's disk limits, but a damaged log would hold its slot. Not built |

## Result

One run at 1.5 M messages/s had each order on half of the ring. Three brokers in each half were stopped for 10 s. The table
counts their replicas outside the ISR, of about 302.

| Order | 10 s after the start | 30 s | 70 s | 110 s |
|---|---|---|---|---|
| Equal shares | 302, 300, 233 | 300, 240, 216 | 278, 105, 156 | 255, 9, 116 |
| Smallest backlog first | 282, 245, 239 | 125, 106, 78 | 43, 41, 13 | 13, 7, 4 |

The machines differ in speed, and another broker's directory was degraded during the run. When cold reads on the leader are the
limit, every stream is mostly waiting, and the shares are equal again; the first version of the unit test showed that.
