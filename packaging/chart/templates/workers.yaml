{{- $name := printf "%s-worker" .Release.Name }}
{{- $labels := include "crossdock.labels" (list . "worker") }}
{{- $values := .Values.worker }}
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ $name }}}
spec:
  {{- if not .Values.autoscaling.enabled }}
  replicas: {{ $values.replicas }}
  {{- end }}
  # Builds do not mix. In an upgrade, the old workers stay until the coordinators have had time to hand over.
  minReadySeconds: 90
  strategy:
    rollingUpdate: {maxSurge: 100%, maxUnavailable: 25%}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "crossdock.pod" (list . "worker") | nindent 6 }}
      containers:
        - name: worker
          {{- include "crossdock.container" . | nindent 10 }}
          args:
            - worker
            - --coordinator={{ .Release.Name }}-coordinator:7400
            - --cores={{ $values.cores }}
            - --memory={{ mulf $values.memoryGiB 896 | int }}MiB
            # A worker sees the node's whole disk, and its pod is evicted if it takes more than its part.
            - --spill-limit={{ mulf $values.diskGiB 600 | int }}MiB
            - --cache-limit={{ mulf $values.diskGiB 350 | int }}MiB
            - --drain-seconds={{ $values.drainSeconds }}
            {{- range $values.args }}
            - {{ quote . }}
            {{- end }}
          envFrom:
            - secretRef: {name: {{ quote .Values.secretName }}}
          env:
            - {name: CROSSDOCK_HOST, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: CROSSDOCK_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # Only the coordinator needs it.
            - {name: CROSSDOCK_PASSWORD, value: ""}
          resources:
            requests: {cpu: {{ $values.cores }}, memory: {{ $values.memoryGiB }}Gi, ephemeral-storage: {{ $values.diskGiB }}Gi}
            limits: {memory: {{ $values.memoryGiB }}Gi}
          volumeMounts:
            - {name: disk, mountPath: /var/lib/crossdock}
      volumes:
        - {name: disk, emptyDir: {sizeLimit: {{ $values.diskGiB }}Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}}
spec:
  maxUnavailable: 25%
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ $name }}, annotations: {{ toJson .Values.serviceAccountAnnotations }}}
{{- if .Values.autoscaling.enabled }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata: {name: {{ $name }}}
spec:
  scaleTargetRef: {name: {{ $name }}}
  minReplicaCount: {{ .Values.autoscaling.minReplicas }}
  maxReplicaCount: {{ .Values.autoscaling.maxReplicas }}
  pollingInterval: 5
  cooldownPeriod: {{ .Values.autoscaling.idleSeconds }}
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        # The default would only double the workers every 15 s.
        scaleUp:
          policies: [{type: Pods, value: {{ .Values.autoscaling.maxReplicas }}, periodSeconds: 15}]
        scaleDown:
          stabilizationWindowSeconds: {{ min .Values.autoscaling.idleSeconds 3600 }}
  triggers:
    - type: metrics-api
      metricType: AverageValue
      metadata:
        url: {{ include "crossdock.scheme" . }}://{{ .Release.Name }}.{{ .Release.Namespace }}.svc:8080/demand
        valueLocation: wanted_cores
        targetValue: {{ quote $values.cores }}
        # The certificate is for the clients' name, and the request carries no secret.
        unsafeSsl: "true"
{{- end }}
