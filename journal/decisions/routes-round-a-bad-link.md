# Routes round a bad link

## The problem

On nine machines in three regions, a whole region could be cut off, and the others confirmed again within 1 s. One bad link was far worse (K152, on 0.4.1, at 250,000 attempts/s):

| fault between regions A and B | longest time with no whole request confirmed | counts stood still for |
|---|---|---|
| Cut for 40 s | 41 s, in A and B | 42 s, in C too |
| 1% loss for 30 s, with Cubic | 27 s | 32 s |
| The same, with BBR | 0.4 s | 5.3 s |
| Capped at 50 Mbit/s, half its need | 2.3 s | 12 s |

Each leader kept its majority through C, so no lead moved. But batches, forwarded clicks and reads only went to a leader directly, and each watermark waits for its oldest source.
`status` called healthy nodes down.

## The options

Only the last was built. The others were weighed by reading.

| option | for | against |
|---|---|---|
| Move leads to nodes that reach everyone | No relay, and no longer path between leaders | Placed 2+2+1, the one far node would lead every shard. Followers behind the link still get no entries if it doesn't, and files, recounts and `status` go to any node. A link that fails is also no reason to give up the nearest majority |
| Go round in `Router` and `BatchSender` | Small | Raft, copies and a dozen other callers would each need it again |
| Wrap each message, and let the relay call on | It is simulated as it is | The relay decodes and holds whole messages of up to 128 MiB, speaks in another's name, and needs a second mechanism for streams |
| Only advise BBR | It bears 1% of loss | It is not Linux's default, and does nothing for a cut |
| **A tunnel for each connection** | Lanes, order, streams, back-pressure, the watch for silence and TLS all stay end to end. A relay always dials directly, so nothing can loop | A new route needs about four round trips, and its first leg is encrypted twice. The simulation runs the choice, but only models the tunnel |

## When to leave a link

A timeout can't tell a bad link from a dead or busy node, and a lossy link is never silent. A table of link states in the heartbeats would be
late by their 2 s, and would tell of the heartbeats' connection, which loss hardly touches. So:

- **The suspicion is free.** `SilenceWatch` already put probes between a connection's messages. The age of the oldest shows silence and queues alike, in both directions.
  A probe now leaves with a message every 200 ms, where it used to follow in a packet of its own.
- **The proof is a race** between the late route and a relay, to the same node at the same moment. Whatever is wrong with the node slows both.
- **The way back is a trial under ballast.** Small pings pass a link that loses 1%, so they would bring the traffic back to starve again.

## Measured

All are single runs with Cubic, over `clickledger bench --zones`, with the nodes cold and sharing four cores with the generator. All totals were exact.

| fault | the routes moved after | longest gap in confirmations | worst watermark lag | back, after the healing |
|---|---|---|---|---|
| Three nodes with TLS, no delay, one link cut for 40 s | | 1.5 s | A new one within 1.6 s | |
| 2+2+1 with TLS at 6,000/s, A–B cut. The cores were full, with a p99 of 2.3 s before | 0.8 to 1.5 s | 2.9 s | 6.1 s | 3.6 to 4.4 s |
| Three zones at 40,000/s, 5% loss at 70 ms | 2.7 and 3.3 s, as the queue grew | 0.4 s; the slowest click took 4.0 | 2.4 s | 5.3 and 7.7 s |
| The same with 1% | No queue grew at that rate | 0.3 s | 2.2 s | |
| Three zones, offered four times what the cores could do, 1% loss | 17 and 19 s | 13 s | 24 s | 8.6 s |

In the last row the generator, which also carries the packets, was starved itself, so every link was late and no relay could win a race. No route moved before the fault.

## Wrong guesses

- **That a relay's word is enough.** It may reach a node that refuses the caller's certificate. The caller would then try the relays in turn for ever, and each move excuses
  a failed heartbeat. Once a tunnel has passed nothing, rivals must now answer through a real tunnel.
- **That a link which was given up is of no use as a leg.** In the simulation a second set of cuts left only such a relay, whose link had healed. Clicks stood for over 12 s, until its trial.
  Such relays are now asked in the last resort.
- **That a full detour can wait for the next trial.** With the relay's link starved and the first one healed, clicks stood for over 6 s in a sixth or more of the schedules. That trial now takes 1 s.
  With the usual ballast it then passed a link of half the need, so its ballast is doubled.

## Left

- A route has one relay. With the only common neighbour down, the two ends count each other as down, as before.
- A burst that fills a healthy link for over a second looks like a thin link, and takes a detour for some seconds.
- A copy's race on a lossy link has run only against a model of the link.
