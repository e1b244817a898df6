# A node's state apart from its configuration, and containers

A node wrote its marks, its roster, the founding's disks and what it knew of tokens beside its configuration. A Secret is read-only, so the node stopped at its lock file.

## Where the state goes

| option | verdict |
|---|---|
| Into the data folder | The files exist to vouch for that folder. An old copy would vouch for itself |
| An init container copies the Secret to a volume | No change to the node, but renewed certificates never arrive, and each start puts an added node's first roster back |
| An option or a variable, like the run folder | One start without it would use no state, or a stale one. 0.3.0 would ignore a variable |
| `init` always writes a `state.dir` under `/var/lib/clickledger` | Usually the data's disk, so one snapshot would hold both |
| **The setting `state.dir`, by default the configuration folder** | Existing folders need no change. 0.3.0 refuses the unknown setting, so the way back can't use stale files unawares |

A configuration can bring state: an added node's roster, a stand-in's `first.disks`, or everything, if the node ran before it got the setting.

| rule for taking it over | what goes wrong |
|---|---|
| At each start | Old marks replace new ones |
| Only into an empty state folder | A pod that lost its volumes restarts by itself from `init`'s folder, and then ignores the stand-in's files |
| Whenever the files as a whole have changed | An operator who tidies one away brings the others back |
| **Each file once, with a receipt named by its hash, the cluster, the node and its generation** | Chosen. It does what copying a new folder over the old one always did |

What a node knew of tokens is taken over empty. After the loss of the state volume, a frozen copy would otherwise honour a token that was revoked since.

The guard against a second founding lies in the admin folder, so it doesn't depend on any of this.

## The chart

It has one StatefulSet for each node. A single one would give every pod all the nodes' keys, and its ordinals can't have the gaps that removed ids leave.
Separate sets would all roll at once, so they update on delete. There is no common Service, since a certificate names only its node.

## What has run

No engine was at hand, nor hadolint or kubeconform. `.ci/lint-containers` runs `helm lint` and `helm template`, and compares paths, ports, user and version with the Dockerfile and the build.

[chart-as-processes.py](../experiments/chart-as-processes.py) takes the command, mounts, probes and modes from the rendered chart, and the user and environment from the Dockerfile.
Each node gets a network namespace and a read-only root with no `/tmp`. Its Secret is laid out with links, as the kubelet does.

| step | result |
|---|---|
| Three nodes start, are founded and take 1,000 clicks | Healthy, and both probes pass |
| A new pod; one without its data; one without either volume | Healthy after each |
| Two of three lose both volumes, and get stand-ins from the survivor's state folder | Healthy |
| A fourth node is added from a Secret, and the first is removed | The same clicks are 1,000 duplicates |
| All volumes are lost | `found` refuses |

That says nothing of the base image, the manifests' schemas, scheduling or storage classes.
