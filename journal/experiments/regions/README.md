# Runs over several regions

These scripts need Python 3.11 and `ss`, and leave delays and faults to you. Start the nodes with [the rig](../machines/README.md), from a cluster
that has `--set purpose=test` and a zone for each region. Give each region a generator. [The journal](../../measurements/three-regions.md) has the runs.

```sh
S=a1:7400@a,a2:7400@a,b1:7400@b,b2:7400@b,c1:7400@c
./regions.py watch --admin admin --results out --region a --servers $S --others gen-a@a,gen-b@b,gen-c@c --me a1:7400 &     # on each server
./regions.py send --admin admin --results out --region a --servers $S --program clickledger --run cut,rate=83333,seconds=130  # on each generator, together
./report.py gathered cut long    # one folder a machine
```

`way=local` sends plain HTTP to the region's own nodes. Bytes an attempt are right only if every generator has a result, and for runs long enough to roll segments.
