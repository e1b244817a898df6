{{- /* A set for each node, since each has a Secret of its own, and ids have gaps once nodes were removed. */}}
{{- range .Values.nodes }}
{{- $name := printf "%s-%v" $.Release.Name (required "each node needs an id" .id) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "clickledger.labels" $ | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ $name }}
  # Otherwise a change would restart all nodes at once.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels: {{- include "clickledger.labels" $ | nindent 6 }}
      clickledger/node: {{ .id | quote }}
  template:
    metadata:
      labels: {{- include "clickledger.labels" $ | nindent 8 }}
        clickledger/node: {{ .id | quote }}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      {{- with $.Values.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
      nodeSelector: {{ toJson (merge (empty .zone | ternary dict (dict "topology.kubernetes.io/zone" .zone)) $.Values.nodeSelector) }}
      tolerations: {{ toJson $.Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ $.Values.spreadBy }}
              labelSelector:
                matchLabels: {{- include "clickledger.labels" $ | nindent 18 }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: node
          image: {{ required "set image.repository to where you have pushed the image" $.Values.image.repository }}:{{ $.Values.image.tag | default $.Chart.AppVersion }}
          args: [node, --config, /etc/clickledger]
          envFrom: {{ toJson $.Values.envFrom }}
          ports:
            - name: https
              containerPort: 7400
            - name: peers
              containerPort: 7450
          resources: {{ toJson $.Values.resources }}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities:
              drop: [ALL]
          startupProbe:
            httpGet: {path: /health/live, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /health/live, port: https, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /health/ready, port: https, scheme: HTTPS}
            periodSeconds: 1
            timeoutSeconds: 2
          volumeMounts:
            # Mounted whole, so that a changed Secret reaches the running node.
            - name: config
              mountPath: /etc/clickledger
              readOnly: true
            - name: run
              mountPath: /run/clickledger
            {{- range $volume, $_ := $.Values.volumes }}
            - name: {{ $volume }}
              mountPath: /var/lib/clickledger/{{ $volume }}
            {{- end }}
      volumes:
        - name: config
          secret:
            secretName: {{ $name }}
            defaultMode: 288 # 0440
        # It outlives the process, and no snapshot holds it.
        - name: run
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
  volumeClaimTemplates:
    {{- range $volume, $claim := $.Values.volumes }}
    - metadata:
        name: {{ $volume }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $claim.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ $claim.size }}
    {{- end }}
{{- end }}
