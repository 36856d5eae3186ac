{{- $aggregator := list . "aggregator" -}}
{{ include "splittune.headlessService" $aggregator }}
---
{{ include "splittune.disruptionBudget" $aggregator }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "splittune.name" $aggregator }}
spec:
  serviceName: {{ include "splittune.name" $aggregator }}
  replicas: {{ .Values.aggregator.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "splittune.labels" $aggregator | nindent 6 }}
  template:
    metadata:
      labels: {{- include "splittune.labels" $aggregator | nindent 8 }}
      annotations: {{- include "splittune.scrapeAnnotations" 9411 | nindent 8 }}
    spec:
      {{- include "splittune.podSettings" $aggregator | nindent 6 }}
      initContainers: {{- include "splittune.linkRunDirectory" . | nindent 8 }}
      containers:
        - name: aggregator
          image: {{ .Values.image }}
          command: [splittune, aggregator, /var/cache/splittune/run]
          args:
            - --model=/srv/splittune/model
            - --state-dir=/var/lib/splittune/aggregator
            - --address=$(POD_IP):9413
            - --listen=$(POD_IP)
            - --fallback-port=8443
            - --metrics=$(POD_IP):9411
          env: {{- include "splittune.podVariables" . | nindent 12 }}
          envFrom: {{ toJson .Values.envFrom }}
          ports:
            - {name: phones, containerPort: 8443}
            - {name: servers, containerPort: 9413}
            - {name: metrics, containerPort: 9411}
          {{- include "splittune.probes" . | nindent 10 }}
          {{- include "splittune.containerSecurity" . | nindent 10 }}
          resources: {{ toJson .Values.aggregator.resources }}
          volumeMounts: {{- include "splittune.serverMounts" . | nindent 12 }}
      volumes: {{- include "splittune.serverVolumes" . | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ toJson .Values.aggregator.storageClassName }}
        resources: {requests: {storage: 1Gi}}
