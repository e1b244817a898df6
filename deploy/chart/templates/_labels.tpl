{{- define "clickledger.labels" -}}
app.kubernetes.io/name: clickledger
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}
