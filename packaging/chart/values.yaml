# docs/kubernetes.md says how to install this chart, and what has not been tried.

# Built by packaging/build-image. Give each build a tag of its own, since all nodes must run the same one.
image: ""
# s3://BUCKET/PREFIX
store: ""
# A secret with CROSSDOCK_SECRET, CROSSDOCK_PASSWORD and the bucket's AWS_* variables.
secretName: crossdock
# A secret of type kubernetes.io/tls. Without one, HTTP and Flight clients cannot log in,
# unless a proxy ends TLS and coordinator.args has --plain-passwords.
tlsSecretName: ""
# Of the nodes' service accounts, as for a cloud's own way to reach the bucket.
serviceAccountAnnotations: {}

coordinator:
  args: []
  drainSeconds: 25
  resources:
    requests: {cpu: 4, memory: 8Gi}
    limits: {memory: 8Gi}
  # It is a witness to every commit, and holds spill files.
  volume: {size: 20Gi, storageClassName: ""}
  nodeSelector: {}
  tolerations: []

worker:
  args: []
  cores: 2
  memoryGiB: 8
  # The node's own disk, for spill files, exchange data and the cache.
  diskGiB: 100
  drainSeconds: 25
  # Without autoscaling.
  replicas: 4
  nodeSelector: {}
  tolerations: []

# Follows the cores that the cluster wants. It is off because it needs KEDA. Turn it on once that is installed.
# See journal/wanted-cores.md.
autoscaling:
  enabled: false
  minReplicas: 0
  maxReplicas: 100
  # For how long workers stay after they were last wanted. Their caches go with them.
  idleSeconds: 300
