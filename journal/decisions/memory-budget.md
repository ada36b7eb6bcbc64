# One budget for a broker's memory

## Problem

Each default was a fraction of the memory with a floor of its own. Their [counted peaks](connection-memory.md#the-resulting-bounds) added up to 1,044 MiB on a broker of 1 GiB.
That count omitted the JVM, the cold cache, the allocator's spare, the unused parts of read buffers and the copy of a large request. With them it is 1,368 MiB, and 8,648 MiB on a broker of 8 GiB.
Twelve directories took at least 1.5 GiB on any machine, and a larger heap or an explicit setting lowered no other default.

## Options

| Option | Result |
|---|---|
| Smaller fixed fractions | Not built. The JVM and one large request are constant, so fractions that fit 1 GiB leave much of 8 GiB unused |
| Scale storage and the pools by one factor | Not built. It shortens the absorbed stall on 2 and 4 GiB |
| One shared counter for all direct memory | Not built. One kind of load could then starve the others, and the produce path would get a contended counter |
| Storage first, while the pools keep 1/96 of the memory | Chosen: `MemoryPlan`. Storage keeps its quarter from 2 GiB |

A frame's buffer grew fourfold whenever the pool was not exhausted, so one connection could take four times the pool.
It now grows only into the pool's free part, unless a reserve has admitted it.

## Cost

With 1 GiB, `storage.memory.bytes` falls from 256 to 172 MiB and the pools from 32 to 11 MiB. With 2 GiB the pools fall from 64 to 29 MiB, and with 8 GiB from 256 to 212 MiB.
Below 1 GiB, the largest request is a tenth of the memory. Nothing is added to the path of a record.
