# Built from deploy/Dockerfile. Required.
image: ""
imagePullSecrets: []
# Phones reach a shard at https://POD.DOMAIN, and any ready shard at every other name of *.DOMAIN. Required.
domain: ""
clusterDomain: cluster.local

# A Secret with server.json, key.pem, certificate.pem and enrolment.secret.
runSecret: splittune-run
# A claim that all servers mount read-only. It has the base model in model/, and the run's other files in run/.
filesClaim: splittune-files
# For a bucket's credentials: a service account with a role, or sources of environment variables.
serviceAccountName: default
envFrom: []

shard:
  # Without autoscaling.
  replicas: 2
  # The gateway has one route for each.
  maxReplicas: 64
  device: cpu
  workers: 8
  extraArgs: []
  resources:
    requests: {cpu: 8, memory: 16Gi}
    limits: {memory: 16Gi}
  nodeSelector: {}
  tolerations: []

# Needs KEDA, and a Prometheus server that scrapes the pods by their annotations.
autoscaling:
  enabled: false
  prometheusUrl: http://prometheus-server.monitoring
  minReplicas: 0
  # Phones that train or wait, for each shard.
  phonesPerShard: 64
  # The last shard stops after this time without demand.
  cooldownSeconds: 900

aggregator:
  replicas: 3
  # For the watermark.
  storageClassName: null
  resources:
    requests: {cpu: 2, memory: 4Gi}
  nodeSelector: {}
  tolerations: []

# HAProxy, which selects a shard by the TLS server name and never decrypts.
gateway:
  image: haproxy:2.8
  replicas: 3
  maxConnections: 60000
  serviceType: LoadBalancer
  serviceAnnotations: {}
  resources:
    requests: {cpu: 1, memory: 2Gi}
  nodeSelector: {}
  tolerations: []

# Three members of `splittune store`, for a cluster without a bucket.
store:
  enabled: false
  # A Secret whose key `secret` has the members' common secret.
  secret: splittune-store
  size: 100Gi
  storageClassName: null
  resources:
    requests: {cpu: 1, memory: 1Gi}
  nodeSelector: {}
  tolerations: []
