# The image, the chart and `credentials=role` have never run for real (open)

A42. **Found by** the independent review of what 0.4.0 admits, with leads from the check of outside programs. Both were made by a model.

No container engine or cloud account was at hand, so these leads were only read against the code.

| lead | holds | what was done |
|---|---|---|
| `credentials=role` has no provider for a web identity, so EKS's roles for service accounts don't work | Yes | The manual says so. Adding one is a feature |
| `helm upgrade` can't add a cold volume | Yes, by Kubernetes' rules | `values.yaml` says to add it before the first install |
| The chart's probes use HTTPS only, so `http.tls=proxy` never passes them | Yes | The manual says so |
| "Let no rule expire its objects" also forbade expiring old versions | Yes | The manual tells the two apart |
| `NodeSlow` groups by `node`, which Kubernetes' usual scrape settings overwrite | Not checked | Nothing |

**Test.** None.
