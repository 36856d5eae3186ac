{{- if .Values.autoscaling.enabled }}
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ include "splittune.name" (list . "shard") }}
spec:
  scaleTargetRef:
    kind: StatefulSet
    name: {{ include "splittune.name" (list . "shard") }}
  minReplicaCount: {{ .Values.autoscaling.minReplicas }}
  maxReplicaCount: {{ .Values.shard.maxReplicas }}
  pollingInterval: 10
  cooldownPeriod: {{ .Values.autoscaling.cooldownSeconds }}
  triggers:
    - type: prometheus
      metadata:
        serverAddress: {{ .Values.autoscaling.prometheusUrl }}
        query: sum(splittune_aggregator_demand_phones{namespace="{{ .Release.Namespace }}", app_kubernetes_io_instance="{{ .Release.Name }}"})
        threshold: {{ .Values.autoscaling.phonesPerShard | quote }}
        # Missing metrics must not count as no demand.
        ignoreNullValues: "false"
{{- end }}
