# The chart's disruption budget let two of three nodes be evicted

K140. The independent check of outside programs found it, on 0.4.0, with a real API server and controllers of Kubernetes.

**How it showed.** While an evicted pod had no successor, as when a webhook was down, a second eviction was granted. The cluster then has no majority.

**Cause.** The budget had `maxUnavailable: 1`. Each node has a StatefulSet of its own, and Kubernetes adds up only those whose pods exist. With one pod gone it expected two.

**Fix.** `minAvailable` is the number of nodes less one.

**Test.** `.ci/lint-containers` checks the rendered budget for two and for three nodes. The finder's script [passes too](../../measurements/check-of-the-readme-and-users-files.md), on Kubernetes 1.34.3.
