# Large files are copied as streams

## The problem

Copying the archive's files to two replicas took [about 200 ns an attempt](../measurements/click-path-of-0.4.1.md#stages), more than encoding them. Between two disks each chunk was copied seven times and summed four,
and it filled two new arrays on the heap.

## Options

| option | |
|---|---|
| The follower encodes the file itself | Measured in a prototype: it costs 80 ns more, and saves 35 bytes of network |
| The same chunks, in buffers outside the heap | Three copies would be left, by the code. Every message's payloads would need an owner who frees them, and the window would stay in our memory. Not built |
| `sendfile` on a second port, with a ticket | The prototype, which gained 100 ns. It had no TLS, no pace and no timeout |
| Blocking sockets that leave Netty after the greeting | A second way to set up TLS and to drop connections. Not built |
| **A connection a file, on the peer port** | Chosen. The greeting, TLS and the checks of the caller are those of any connection |

- **Chunks stay.** Small files, cold and offloaded ones, and nodes of 0.4.1 need them. So a stream needs no refusals of its own: it closes, and chunks go on from that offset and say what is wrong.
- **Senders have threads of their own,** since `sendfile` waits for the disk. They are Netty's plain loops. Ours let any waking thread take a turn, so the node's loop might have waited.
- **The window is TCP's.** The pace is kept by not reading, and a stream holds 1 MiB whatever the round trip. Up to 16 files can go at once, though today's callers copy a shard's files one by one.
- **Round a cut link,** chunks are ordinary calls, so whatever relays calls will carry them. A stream that can't connect within a second falls back to them.

## Measured

Nanoseconds an attempt in the stage of copying, over three nodes, without TLS. [The method](../measurements/click-path-after-streams.md#method).

| | chunks | streams |
|---|---|---|
| 2.2 million/s, data in memory | 312, 201, 194 | 150, 150, 115 |
| Offered 9 million/s, data in memory | 465, 243, 292 | 145, 124, 153 |
| Saturated on five cores and a disk, on a contended host | 380, 315 | 154, 139 |

**The whole attempt showed no gain:** 3.42, 3.21 and 2.97 µs against 3.64, 3.79 and 2.78. With TLS it was not timed; three real nodes took 9.4 million clicks exactly, and sent 440 MB as streams. There each file also costs a handshake.
Long round trips and thin links were not timed either.

## Tests

`DownloadTest` runs real sockets, with TLS and without: the pace, a refusal, a reset, renewed certificates, a file that ends early, other bytes, a silent node and the limit of streams.
The simulation's transport has no streams, so it runs only the chunks, and the check and the storing that both ways share.
