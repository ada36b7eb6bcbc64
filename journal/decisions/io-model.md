# Blocking threads and epoll against io_uring

## Problem

At 25,000 keyed messages/s a broker made 27,000 system calls and 7,600 context switches per second, and the kernel's scheduler
and lock code had a quarter of the profile. io_uring can batch system calls and needs no thread to wait for the disk. Both
experiments are in `experiments/io-uring`.

## Sockets

One run at 75,000 keyed messages/s on the 3-broker rig, beside four with epoll:

| Transport | p50 ms | p99 ms | CPU µs per message |
|---|---|---|---|
| epoll | 6.4 to 7.8 | 13.6 to 30.0 | 45.7 to 50.8 |
| io_uring, Netty's defaults | 6.9 | 16.5 | 48.9 |

The guess that system calls are the cost was wrong. In the profiles the time of a send is TCP's own work and the wake-up of the
receiver, which io_uring also pays. A loop turn has about one send, so there is little to batch. Provided buffer rings and
multishot receives were not tried: `FrameDecoder` reads each frame into its own buffer to avoid a copy.

## Disk

Synced 128 KiB overwrites, one per millisecond, from the submitter's point of view. Three alternating rounds of 3,000 commits:

| Machine | Path | p50 µs | p99 µs | CPU µs per commit |
|---|---|---|---|---|
| Idle | Blocking thread | 258, 260, 258 | 438, 419, 392 | 166, 136, 146 |
| Idle | io_uring | 249, 228, 261 | 385, 361, 506 | 93, 76, 100 |
| Loaded by builds | Blocking thread | 653, 640, 742 | 4,002, 3,929, 4,939 | 296, 243, 243 |
| Loaded by builds | io_uring | 478, 432, 409 | 2,606, 1,976, 2,590 | 156, 156, 136 |

io_uring saves about 60 µs of CPU per commit on the idle machine. A broker commits 600 to 850 times per second, so that is 4 to
5% of a core. Capped disks were not measured, since a commit there waits for the cap.

## Decision

Threads and epoll stay. The gain on the disk needs the shard loop to submit the write itself, and the kernel first attempts a
write in the submitting thread. Whether that can wait during a stall then depends on the file system and the block driver,
while a separate thread is safe on all of them. The frame's copy and checksum would also move onto one shard, and the default
seccomp profiles of container runtimes commonly refuse io_uring, so the threads would have to remain as a second path.
