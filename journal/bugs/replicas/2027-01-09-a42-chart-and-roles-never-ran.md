# The image, the chart and `credentials=role` have never run for real (open)

A42. **Found by** the independent review of what 0.4.0 admits, with leads from the check of outside programs. Both were made by a model.

No container engine or cloud account was at hand, so the first four leads were only read against the code.

| lead | holds | what was done |
|---|---|---|
| `credentials=role` has no provider for a web identity, so EKS's roles for service accounts don't work | Yes | The manual says so. Adding one is a feature |
| `helm upgrade` can't add a cold volume | Yes, by Kubernetes' rules | `values.yaml` says to add it before the first install |
| The chart's probes use HTTPS only, so `http.tls=proxy` never passes them | Yes | The manual says so |
| "Let no rule expire its objects" also forbade expiring old versions | Yes | The manual tells the two apart |
| `NodeSlow` groups by `node`, which Kubernetes' usual scrape settings overwrite | Yes. It fired for each machine that reported, and named those | The rule takes `exported_node` where there is one |

## What has run without an engine

Each ran once, on the build of 0.4.1.

| what | how | result |
|---|---|---|
| The chart | `.ci/lint-containers`, with Helm 4.2.0 | It lints and renders |
| Its command, mounts and probes | [chart-as-processes.py](../../experiments/chart-as-processes.py), from the release archive | All its steps passed |
| The Dockerfile | Its copies and its `RUN` line by hand, in a new root with this machine's `/usr` | User 7400 owns its folders and runs the program, also by the link. With no configuration, the node says so |
| `credentials=role` | [role-from-a-mock.py](../../experiments/role-from-a-mock.py): MinIO, and a mock of a container's agent | A backup by hand, a restore and a node's own backup worked. With no role, the command says so |

**Still not run:** the base image, a kubelet, a machine's role from its metadata service, a role's keys with a session token or their renewal, and Amazon's S3.

**Test.** `alerts-test.yml` has the case of `NodeSlow`, which failed before. The rest has no test that is expected to fail, since no wrong behaviour is known.
