apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "clickledger.labels" . | nindent 4 }}
spec:
  # Not maxUnavailable: Kubernetes would leave a node whose pod is gone out of the count, since each has its own StatefulSet.
  minAvailable: {{ sub (len .Values.nodes) 1 }}
  selector:
    matchLabels: {{- include "clickledger.labels" . | nindent 6 }}
