# Thirty machines, with the packed wire and the quick recount

## The questions

One machine can't answer these, since its network is free and its nodes are equally fast.

1. Where does a full day's time go now, and what is its limit? How long after the cut is it sealed, also with a machine dead?
2. What is the p99 at 4, 8 and 12.5 million attempts a second, and for 3,000 small senders?
3. Is a destroyed machine made good with no operator, and do clicks feel that?
