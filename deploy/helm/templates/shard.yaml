{{- $shard := list . "shard" -}}
{{ include "splittune.headlessService" $shard }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "splittune.name" $shard }}
spec:
  serviceName: {{ include "splittune.name" $shard }}
  {{- if not .Values.autoscaling.enabled }}
  {{- if gt (int .Values.shard.replicas) (int .Values.shard.maxReplicas) }}
  {{- fail "shard.replicas exceeds shard.maxReplicas, so the gateway would have no route to some shards" }}
  {{- end }}
  replicas: {{ .Values.shard.replicas }}
  {{- end }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "splittune.labels" $shard | nindent 6 }}
  template:
    metadata:
      labels: {{- include "splittune.labels" $shard | nindent 8 }}
      annotations: {{- include "splittune.scrapeAnnotations" 9410 | nindent 8 }}
    spec:
      {{- include "splittune.podSettings" $shard | nindent 6 }}
      initContainers: {{- include "splittune.linkRunDirectory" . | nindent 8 }}
      containers:
        - name: shard
          image: {{ .Values.image }}
          command: [splittune, shard, /var/cache/splittune/run]
          args:
            - --model=/srv/splittune/model
            - --state-dir=/var/lib/splittune/shard
            - --id=$(POD_NAME)
            - --url=https://$(POD_NAME).{{ required "set `domain` to the shards' public domain" .Values.domain }}
            - --listen=$(POD_IP)
            - --listen-port=8443
            - --metrics=$(POD_IP):9410
            - --device={{ .Values.shard.device }}
            - --workers={{ .Values.shard.workers }}
            {{- range .Values.shard.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env: {{- include "splittune.podVariables" . | nindent 12 }}
          envFrom: {{ toJson .Values.envFrom }}
          ports:
            - {name: phones, containerPort: 8443}
            - {name: metrics, containerPort: 9410}
          {{- include "splittune.probes" . | nindent 10 }}
          {{- include "splittune.containerSecurity" . | nindent 10 }}
          resources: {{ toJson .Values.shard.resources }}
          volumeMounts: {{- include "splittune.serverMounts" . | nindent 12 }}
      volumes:
        {{- include "splittune.serverVolumes" . | nindent 8 }}
        - {name: state, emptyDir: {}}
