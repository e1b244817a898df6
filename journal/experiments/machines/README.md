# A rig for separate machines

Install and prime clickledger on each machine, and copy the folder that `init --set purpose=test` wrote to all of them. Then give each the same
command, with its own `--me`. The servers come first, and the generators after them.

```sh
./rig.py --program /opt/clickledger/clickledger --cluster cluster --work /var/tmp/rig --results results \
  --servers db1:7400,db2:7400,db3:7400 --generators 2 --me 0 --at EPOCH_SECONDS \
  wipe start found healthy,rate=250000,reads=5000 plain,rate=250000,way=plain
```

`wipe` deletes `--work`. `RUN` in `rig.py` lists a run's keys. Its `gap` must outlast the check of the totals: allow 35 s for 200 million attempts.
`$NETWORK_DEVICE` names the device whose packets are counted. Gather the results, one folder a machine, and give their parent to `report.py`.
With a spare generator and `--turn`, 12 s will do. [The journal](../../measurements/release-0.4.0-machines.md) has the runs.

A run's `fault` is `roll`, or one of `empty`, `replace`, `reboot`, `kill`, `starve` and `stop-and-go` for the servers in `on`, such as `1+3`. Give the generator eight cores, and 20 s of warm-up or more.

With `fault=grow`, the servers that `init` didn't name are added with a click shard each, and start as the warm-up ends. Give `urls` the number of founders, and a warm-up of 30 s or more.
With several generators, let `found` end before you start any run.

After a [power cut](../../measurements/power-loss.md), the step `reboot` clears the node's run folder and starts it. `freeze.py` stops a node at a chosen file, so that a cut can be aimed.

To see [where the time goes](../../measurements/where-the-time-goes.md), also run `timeline.py` on each server, into `timeline` among its results, and with `--period` on one generator, into `seal`.
Compress both with `xz`, and give the gathered results to `phases.py`. `stream.py` times the bare network.
