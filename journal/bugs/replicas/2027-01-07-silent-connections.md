# A silent connection was never replaced (K26)

**Found by** the independent check of histories, made by a model (`known_h10_silent_connection.py`, `known_h10_leader_keeps_lead.py`). The first journal on consensus had admitted it.

**How it showed.** One data connection stopped passing bytes while heartbeats, on their own connection, went on. That node's clicks failed, and no day sealed. A
leader with both its data connections silent committed nothing and kept its lead.

**Cause.** Only the heartbeats' connection was watched. And a leader counted answers to heartbeats as proof that it could lead.

**Fix.** Two, since a new connection may be as silent as the old, as when a link drops large packets.

- `SilenceWatch` puts probes between a connection's messages, and closes it if one is unanswered and nothing has come for 2 s. Entries travel as messages with no
  answer, so timeouts of calls could not have shown it. The probe is the greeting sent again, which the last release answers with a refusal. So it needs no new format, and
  works from the first upgraded node.
- A leader that has committed nothing for 1.5 s steps down, if the others are a fit majority. A transfer can't work here, as it needs the successor to have all entries. The
  condition keeps a leader whose followers' disks are the trouble. It is then unfit for 10 s, so on a network that is slow for all, the lead moves once and stays.

**What I rejected.** One probe with a fixed timeout: behind 32 MiB of entries on a slow link it closes a sound connection, again and again. Counting finished writes as progress:
the kernel takes megabytes from a dead connection, which is hours of a quiet shard's traffic. So probes go after each 128 KiB, and each gets time for the bytes before it.

A node that stepped down looks fit as a follower, and the evening-out of leads gave it the lead back every 27 s, each time for a gap of 2 s. That wait now doubles, up to 16 minutes.

**The lead on `Link`** was real. A call's timer was cancelled when its answer came, and one of 32 KiB or more then waited for a background thread with no limit. The timer now runs until it is decoded.

[Silence on all of a node's data connections](2027-01-07-silent-data-lanes.md) and [a large entry on a thin link](2027-01-07-large-entry-thin-link.md) came later.

**Cost.** A probe and a refusal for each 128 KiB between nodes, and about one a second on a busy connection. A link slower than 1 Mbit/s can lose its connection during a large message.

**Tests.** `LinkTest`, and in the simulation `SickNodeTest.aLeaderWhoseEntriesReachNobodyGivesWay` and `aNodeThatFailsAsALeaderGetsTheLeadEverMoreRarely`. Random schedules now silence data lanes.
