{{- if .Values.store.enabled }}
{{- $store := list . "store" -}}
{{ include "splittune.headlessService" $store }}
---
{{ include "splittune.disruptionBudget" $store }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "splittune.name" $store }}
spec:
  serviceName: {{ include "splittune.name" $store }}
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "splittune.labels" $store | nindent 6 }}
  template:
    metadata:
      labels: {{- include "splittune.labels" $store | nindent 8 }}
      annotations: {{- include "splittune.scrapeAnnotations" 9412 | nindent 8 }}
    spec:
      {{- include "splittune.podSettings" $store | nindent 6 }}
      containers:
        - name: store
          image: {{ .Values.image }}
          command:
            - sh
            - -ec
            - |
              peers=
              {{- range until 3 }}
              {{- $pod := printf "%s-%d" (include "splittune.name" $store) . }}
              address={{ $pod }}.{{ include "splittune.host" $store }}:5440
              if [ "$POD_NAME" = {{ $pod }} ]; then host=$address; else peers="$peers $address"; fi
              {{- end }}
              exec splittune store --state-dir /var/lib/splittune/store --secret-file /etc/splittune/secret \
                  --host $host --peers $peers --metrics $POD_IP:9412
          env: {{- include "splittune.podVariables" . | nindent 12 }}
          ports:
            - {name: objects, containerPort: 5440}
            - {name: metrics, containerPort: 9412}
          {{- include "splittune.probes" . | nindent 10 }}
          {{- include "splittune.containerSecurity" . | nindent 10 }}
          resources: {{ toJson .Values.store.resources }}
          volumeMounts:
            - {name: secrets, mountPath: /etc/splittune, readOnly: true}
            - {name: state, mountPath: /var/lib/splittune}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: secrets
          secret: {secretName: {{ .Values.store.secret }}, defaultMode: 288}
        - {name: temporary, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ toJson .Values.store.storageClassName }}
        resources: {requests: {storage: {{ .Values.store.size }}}}
{{- end }}
