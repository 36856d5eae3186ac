{{- define "splittune.haproxyConfiguration" -}}
{{- $shard := list . "shard" -}}
global
    maxconn {{ int .Values.gateway.maxConnections }}

defaults
    mode tcp
    timeout connect 2s
    timeout client 1h
    timeout server 1h
    retries 0
    default-server resolvers cluster init-addr libc,none

resolvers cluster
    parse-resolv-conf
    timeout resolve 2s
    hold nx 2s

frontend phones
    bind "${POD_IP}:8443"
    tcp-request inspect-delay 5s
    tcp-request content accept if { req.ssl_hello_type 1 }
    use_backend %[req.ssl_sni,lower]
    default_backend any_shard

frontend metrics
    mode http
    bind "${POD_IP}:9414"
    monitor-uri /health
    http-request use-service prometheus-exporter

# While no shard is ready, the aggregators count the phones for the autoscaler, and tell them when to return.
backend any_shard
    server shards {{ include "splittune.host" (list . "ready-shards") }}:8443 check inter 1s rise 1 fall 1
    server aggregators {{ include "splittune.host" (list . "fallback") }}:8443 backup
{{- range until (int .Values.shard.maxReplicas) }}
{{- $pod := printf "%s-%d" (include "splittune.name" $shard) . }}

backend {{ $pod }}.{{ lower $.Values.domain }}
    server pod {{ $pod }}.{{ include "splittune.host" $shard }}:8443
{{- end }}
{{- end }}

{{- $gateway := list . "gateway" -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "splittune.name" $gateway }}
data:
  haproxy.cfg: | {{- include "splittune.haproxyConfiguration" . | nindent 4 }}
---
{{- range $name, $component := dict "ready-shards" "shard" "fallback" "aggregator" }}
apiVersion: v1
kind: Service
metadata:
  name: {{ include "splittune.name" (list $ $name) }}
spec:
  selector: {{- include "splittune.labels" (list $ $component) | nindent 4 }}
  ports: [{name: phones, port: 8443, targetPort: phones}]
---
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: {{ include "splittune.name" $gateway }}
  annotations: {{ toJson .Values.gateway.serviceAnnotations }}
spec:
  type: {{ .Values.gateway.serviceType }}
  selector: {{- include "splittune.labels" $gateway | nindent 4 }}
  ports: [{name: phones, port: 443, targetPort: phones}]
---
{{ include "splittune.disruptionBudget" $gateway }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ include "splittune.name" $gateway }}
spec:
  replicas: {{ .Values.gateway.replicas }}
  selector:
    matchLabels: {{- include "splittune.labels" $gateway | nindent 6 }}
  template:
    metadata:
      labels: {{- include "splittune.labels" $gateway | nindent 8 }}
      annotations:
        {{- include "splittune.scrapeAnnotations" 9414 | nindent 8 }}
        splittune/configuration-digest: {{ include "splittune.haproxyConfiguration" . | sha256sum }}
    spec:
      {{- include "splittune.podSettings" $gateway | nindent 6 }}
      containers:
        - name: haproxy
          image: {{ .Values.gateway.image }}
          command: [haproxy, -db, -f, /etc/splittune/haproxy.cfg]
          env: {{- include "splittune.podVariables" . | nindent 12 }}
          ports:
            - {name: phones, containerPort: 8443}
            - {name: metrics, containerPort: 9414}
          {{- include "splittune.probes" . | nindent 10 }}
          {{- include "splittune.containerSecurity" . | nindent 10 }}
          resources: {{ toJson .Values.gateway.resources }}
          volumeMounts:
            - {name: configuration, mountPath: /etc/splittune, readOnly: true}
      volumes:
        - name: configuration
          configMap: {name: {{ include "splittune.name" $gateway }}}
