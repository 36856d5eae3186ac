{{/* The templates with a list as their argument take the root context and a component's name. */}}

{{- define "splittune.name" -}}
{{ (index . 0).Release.Name }}-{{ index . 1 }}
{{- end }}

{{- define "splittune.host" -}}
{{ include "splittune.name" . }}.{{ (index . 0).Release.Namespace }}.svc.{{ (index . 0).Values.clusterDomain }}
{{- end }}

{{- define "splittune.labels" -}}
app.kubernetes.io/name: splittune
app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{- define "splittune.scrapeAnnotations" -}}
prometheus.io/scrape: "true"
prometheus.io/port: {{ . | quote }}
{{- end }}

{{/* Peers must resolve a pod before it is ready, and phones while it drains. */}}
{{- define "splittune.headlessService" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ include "splittune.name" . }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "splittune.labels" . | nindent 4 }}
{{- end }}

{{- define "splittune.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "splittune.name" . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "splittune.labels" . | nindent 6 }}
{{- end }}

{{- define "splittune.podSettings" -}}
{{- $values := (index . 0).Values -}}
{{- $component := index $values (index . 1) -}}
serviceAccountName: {{ $values.serviceAccountName }}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
nodeSelector: {{ toJson $component.nodeSelector }}
tolerations: {{ toJson $component.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    # Two store members in one zone would lose their quorum with it.
    whenUnsatisfiable: {{ eq (index . 1) "store" | ternary "DoNotSchedule" "ScheduleAnyway" }}
    labelSelector:
      matchLabels: {{- include "splittune.labels" . | nindent 8 }}
{{- end }}

{{- define "splittune.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "splittune.podVariables" -}}
- name: POD_NAME
  valueFrom: {fieldRef: {fieldPath: metadata.name}}
- name: POD_IP
  valueFrom: {fieldRef: {fieldPath: status.podIP}}
{{- end }}

{{/* A process whose /health answers 503 reconnects by itself, so only /metrics decides on a restart. */}}
{{- define "splittune.probes" -}}
startupProbe:
  httpGet: {path: /metrics, port: metrics}
  periodSeconds: 2
  failureThreshold: 900
livenessProbe:
  httpGet: {path: /metrics, port: metrics}
  periodSeconds: 10
  timeoutSeconds: 10
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /health, port: metrics}
  periodSeconds: 2
  timeoutSeconds: 2
{{- end }}

{{/* The rest is common to shards and aggregators. Their run directory links the files and the secrets. */}}
{{- define "splittune.linkRunDirectory" -}}
- name: link-run-directory
  image: {{ required "set `image` to the image of deploy/Dockerfile" .Values.image }}
  command:
    - sh
    - -ec
    - |
      mkdir -p /var/cache/splittune/run/server
      cp --recursive --symbolic-link --force --no-preserve=mode /srv/splittune/run /var/cache/splittune
      cd /var/cache/splittune/run
      for name in server.json key.pem certificate.pem; do ln -sf /etc/splittune/$name server; done
      ln -sf /etc/splittune/enrolment.secret phone
  {{- include "splittune.containerSecurity" . | nindent 2 }}
  volumeMounts: {{- include "splittune.serverMounts" . | nindent 4 }}
{{- end }}

{{- define "splittune.serverMounts" -}}
- {name: files, mountPath: /srv/splittune, readOnly: true}
- {name: secrets, mountPath: /etc/splittune, readOnly: true}
- {name: cache, mountPath: /var/cache/splittune}
- {name: state, mountPath: /var/lib/splittune}
- {name: temporary, mountPath: /tmp}
{{- end }}

{{- define "splittune.serverVolumes" -}}
- name: files
  persistentVolumeClaim: {claimName: {{ .Values.filesClaim }}, readOnly: true}
- name: secrets
  secret: {secretName: {{ .Values.runSecret }}, defaultMode: 288}
- {name: cache, emptyDir: {}}
- {name: temporary, emptyDir: {}}
{{- end }}
