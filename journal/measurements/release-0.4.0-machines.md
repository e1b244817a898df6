# Release 0.4.0 on five and thirty machines

## The questions

[The first runs](separate-machines.md) were single ones, and led to fixes that one machine can't confirm.

1. On thirty machines grown from three: which rate stays within a p99 of 100 ms, do clicks feel the growth, and how long does a full-size day take to seal?
2. On five: do writes and reads still feel a machine that is slow or silent?
