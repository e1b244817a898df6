# Tracing a growth

`trace.patch` applies to d80e9f99. It makes each node log the steps of a hand-over and count its messages, and adds two switches. Never run it on real data.

| to | use |
|---|---|
| See [where the pause goes](../../decisions/a-shorter-pause.md) | `pauses.py` on the nodes' logs. `-Dtrace.unrehearsed=true` leaves the child's rehearsal out |
| Count [messages, with and without heartbeats](../../decisions/quiet-heartbeats.md) | `messages.py`, a tidied copy of the script that ran |
