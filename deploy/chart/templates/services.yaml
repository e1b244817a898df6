{{- range .Values.nodes }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ .id }}
  labels: {{- include "clickledger.labels" $ | nindent 4 }}
spec:
  # A node gets ready only once its peers reach it.
  publishNotReadyAddresses: true
  selector: {{- include "clickledger.labels" $ | nindent 4 }}
    clickledger/node: {{ .id | quote }}
  ports:
    - name: https
      port: 7400
    - name: peers
      port: 7450
{{- end }}
