# Real nodes with sick disks and links, and at saturation

All on one machine that other work kept at about twice its cores, so times are rough.

## Histories

An independent recorder, written by a model, sent clicks, voids, rules and changes of tokens, and read dashboards by minute, hour and day, top ads, stories and invoices. Each run was 60 to 70 s, in which a manual clock passed four to six cuts.

| nodes | faults | what hung or was slow |
|---|---|---|
| 3, 4 and 5 | 12, 14 and 14 | Reads, writes or both of the data folder; a connection on one lane, all data lanes to or from a node, or one direction |
| 4 | 11 | The configuration folder |
| 3 | 11 | The cold folder |
| 7 | 5 | Kills, a data folder and one direction |

No node died, every day sealed, and each of 8,678 writes ended within 4.8 s. No rule was broken, once the checker knew two changes since it was written: the publishes of one step share a watermark and show together, and a burst is counted over its whole minute.
Backups, zones and torn blocks were not among them.

## Saturation (H6)

Three nodes with 2 cores each were offered 400,000 attempts a second across a cut, twice. The day sealed under that load about 25 s after its cut, and no recount moved.

Leads changed 46 times in 170 s, and 13 times in 120 s. Three changes were for a stalled disk, and none for another rule on sick nodes. The others logged no reason: elections after late heartbeats, and the evening-out that follows. In the second run half came within 3 s,
while a build shared the cores; no collection stopped a node for more than 0.31 s.

Then three nodes had six cores to themselves, and were offered 2 million attempts a second for 150 s across a cut, with `recount.threads=1`. Commit 62b83da alternated with c9752da0:

| | 62b83da | c9752da0 |
|---|---|---|
| Confirmed, million/s | 1.24, 1.44, 0.99 | 1.29, 1.40, 1.42 |
| CPU an attempt, µs | 4.8, 4.1, 6.0 | 4.6, 4.2, 4.2 |
| Seal after the cut, s | 108, 115, not by the run's end | 111, 153, 113 |
| Changes of lead after the start | 0, 0, 0 | 0, 0, 0 |

All were exact, and no node logged a warning. So the changes above came from the shared cores. The longest seal took two and a half minutes, well past the 45 s after which a recount that stands is moved.

At 1.5 million a second on ten cores, the fixes from c9752da0 to 227b398f cost nothing that shows: p99 29, 68 and 37 ms before, and 31, 34 and 37 after; CPU 4.4, 4.2 and 4.5 µs before, and 4.2, 4.7 and 4.6 after.

From 5f5cea27 to 48deaae3, which brought the confirming of batches and views by a second replica, the p99 was 33, 29 and 37 ms before, and 102, 35 and 43 after. CPU was 4.5, 3.8 and 4.3 µs before, and 4.5, 4.4 and 4.9 after.
So the later code was no better in any pair's p99, and its median CPU is 3% higher. All six runs were exact.

## A recount of many minutes

Three nodes shared two cores with other work, under 80,000 attempts a second, with `recount.threads=1` and `recount.memory=256m`. A day of 52 million attempts sealed 172 s after its cut, and the totals were exact.

To stretch that, another day of 51 million was sent, and at its cut all three nodes were moved on to one core, beside six busy loops. The load could not be held there, and the generator gave up. The nodes took each other for down, and leads moved.
The two recounts that were watched each got about an eighth of the core, and went on in the same thread until they ended, 22 minutes after the cut. The loops had ended after 20. No node logged a failed recount, and the day sealed with no adjustment.
Whether the third recount began again was not seen.

## Gaps (O3)

At a light load, a click leader's kill or isolation stopped confirmations for 0.3 to 0.5 s, on three nodes and on five. At 250,000 a second a kill stopped them for 453, 440 and 440 ms with 62b83da, and for 441, 450 and 466 ms with 109bcd95.
The gaps of over 2 s on separate machines were not tried again at their load.

## Left as they are

- **Background threads that give way (H11).** The longest wait for threads to stop for a collection was 0.24 s in the run above, where they hardly give way. The stall of 3 s was not provoked.
- **Senders wait in the sockets (H15).** Not tried. The generator's p99 rose to 39 s above, but that includes its own queue and retries.
