# A coordinator, its standby and workers, on a bucket. Set the image and the bucket below, and then:
#   kubectl create secret generic crossdock --from-literal=CROSSDOCK_SECRET=$(openssl rand -hex 32) \
#     --from-literal=CROSSDOCK_PASSWORD=... --from-literal=AWS_ACCESS_KEY_ID=... \
#     --from-literal=AWS_SECRET_ACCESS_KEY=... --from-literal=AWS_REGION=...
#   kubectl apply --filename packaging/kubernetes.yaml
#   kubectl exec crossdock-coordinator-0 -- crossdock init --store s3://YOUR-BUCKET/crossdock
# The last line creates the cluster. Run it only once, by hand, so that an emptied bucket is never taken for a new one.
# For HTTP and Flight clients, give the coordinator --tls-certificate and --tls-key, or --plain-passwords behind a proxy that ends TLS.

# For clients. Only the coordinator that serves is ready, so they reach that one.
apiVersion: v1
kind: Service
metadata: {name: crossdock}
spec:
  selector: {app: crossdock, role: coordinator}
  ports:
    - {name: postgres, port: 5432}
    - {name: http, port: 8080}
    - {name: flight, port: 8815}
---
# For workers. The name leads to both coordinators, and a worker finds out for itself which one serves.
apiVersion: v1
kind: Service
metadata: {name: crossdock-coordinators}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: crossdock, role: coordinator}
  ports:
    - {name: workers, port: 7400}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: crossdock-coordinator}
spec:
  serviceName: crossdock-coordinators
  replicas: 2
  # A standby is never ready, so nothing may wait for it. To upgrade, delete the standby's pod and then the other.
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: crossdock, role: coordinator}
  template:
    metadata:
      labels: {app: crossdock, role: coordinator}
    spec:
      # A service called crossdock would otherwise set variables that look like our settings.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 120
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: crossdock, role: coordinator}
      containers:
        - name: coordinator
          image: crossdock
          args: [coordinator, --standby, --store, "s3://YOUR-BUCKET/crossdock"]
          envFrom:
            - secretRef: {name: crossdock}
          env:
            - {name: CROSSDOCK_HOST, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          readinessProbe:
            httpGet: {path: /health, port: 8080}
            periodSeconds: 1
            failureThreshold: 2
          resources:
            requests: {cpu: 4, memory: 8Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: disk, mountPath: /var/lib/crossdock}
      volumes:
        - {name: disk, emptyDir: {}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: crossdock-worker}
spec:
  replicas: 4
  # To upgrade, apply a second Deployment with the new image, and delete this one after the handover.
  selector:
    matchLabels: {app: crossdock, role: worker}
  template:
    metadata:
      labels: {app: crossdock, role: worker}
    spec:
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: worker
          image: crossdock
          args: [worker, --coordinator, "crossdock-coordinators:7400", --memory, 7GiB, --cores, "2"]
          envFrom:
            - secretRef: {name: crossdock}
          env:
            - {name: CROSSDOCK_HOST, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: CROSSDOCK_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # Only the coordinator needs it.
            - {name: CROSSDOCK_PASSWORD, value: ""}
          resources:
            requests: {cpu: 2, memory: 8Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: disk, mountPath: /var/lib/crossdock}
      volumes:
        - {name: disk, emptyDir: {}}
