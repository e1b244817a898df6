# The nodes' ids. Node ID is reached as RELEASE-ID.NAMESPACE.svc, and its configuration folder is the Secret RELEASE-ID.
# A node may also have a zone, which is matched with the label topology.kubernetes.io/zone.
nodes:
  - id: 1
  - id: 2
  - id: 3

image:
  # Where you have pushed the image of deploy/Dockerfile. None is published.
  repository: ""
  # The chart's appVersion, if empty.
  tag: ""
  pullSecrets: []

# Each node claims each of these, and has it at /var/lib/clickledger/NAME. Add one for a cold.dir before the first install: Kubernetes
# lets no upgrade add one. Each may name a storageClass.
volumes:
  data:
    size: 500Gi
  state:
    size: 1Gi

# A node sizes its heap and its ids by the memory limit. See docs/sizing.md.
resources:
  requests:
    cpu: 4
    memory: 16Gi
  limits:
    memory: 16Gi

# No two nodes share a value of this label.
spreadBy: kubernetes.io/hostname
nodeSelector: {}
tolerations: []

# For a bucket's credentials.
envFrom: []
serviceAccountName: ""
