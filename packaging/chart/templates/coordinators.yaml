{{- $name := printf "%s-coordinator" .Release.Name }}
{{- $labels := include "crossdock.labels" (list . "coordinator") }}
{{- $values := .Values.coordinator }}
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $name }}}
spec:
  serviceName: {{ $name }}
  replicas: 2
  # After a stop of both, each may need the other's volume before it can serve.
  podManagementPolicy: Parallel
  # A new standby has then watched the other serve, before that one is replaced.
  minReadySeconds: 10
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "crossdock.pod" (list . "coordinator") | nindent 6 }}
      containers:
        - name: coordinator
          {{- include "crossdock.container" . | nindent 10 }}
          args:
            - coordinator
            - --standby
            - --store={{ required "Set store to s3://BUCKET/PREFIX." .Values.store }}
            - --probe-port=7399
            - --drain-seconds={{ $values.drainSeconds }}
            {{- if .Values.tlsSecretName }}
            - --tls-certificate=/etc/crossdock/tls.crt
            - --tls-key=/etc/crossdock/tls.key
            {{- end }}
            {{- range $values.args }}
            - {{ quote . }}
            {{- end }}
          envFrom:
            - secretRef: {name: {{ quote .Values.secretName }}}
          env:
            - {name: CROSSDOCK_HOST, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          readinessProbe:
            tcpSocket: {port: 7399}
            periodSeconds: 2
          resources: {{ toJson $values.resources }}
          volumeMounts:
            - {name: volume, mountPath: /var/lib/crossdock}
            {{- if .Values.tlsSecretName }}
            - {name: tls, mountPath: /etc/crossdock, readOnly: true}
            {{- end }}
      initContainers:
        # A sidecar, which outlasts the coordinator's drain.
        - name: label
          restartPolicy: Always
          {{- include "crossdock.container" . | nindent 10 }}
          command:
            - bash
            - -c
            - {{ .Files.Get "files/label-while-serving" | quote }}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: HTTP_SCHEME, value: {{ include "crossdock.scheme" . }}}
            - {name: HTTP_PORT, value: "8080"}
            - {name: CREDENTIALS, value: /run/credentials}
          resources:
            requests: {cpu: 50m, memory: 32Mi}
            limits: {memory: 64Mi}
          volumeMounts:
            - {name: credentials, mountPath: /run/credentials, readOnly: true}
      volumes:
        # Only the sidecar has these, so that no query can read them.
        - name: credentials
          projected:
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt}
        {{- if .Values.tlsSecretName }}
        - {name: tls, secret: {secretName: {{ quote .Values.tlsSecretName }}}}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: volume}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.volume.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $values.volume.size }}}
---
# For clients. Both coordinators are ready, and the sidecar labels the one that serves.
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}}
spec:
  selector:
    {{- $labels | nindent 4 }}
    crossdock/serving: "true"
  ports:
    - {name: postgres, port: 5432}
    - {name: http, port: 8080}
    - {name: flight, port: 8815}
---
# For workers. The name leads to both coordinators, and a worker finds out for itself which one serves.
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: workers, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ $name }}, annotations: {{ toJson .Values.serviceAccountAnnotations }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ $name }}}
rules:
  - apiGroups: [""]
    resources: [pods]
    resourceNames: [{{ $name }}-0, {{ $name }}-1]
    verbs: [patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ $name }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace }}}
