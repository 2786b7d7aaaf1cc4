# ../README.md says how to install this chart.

# The image that `make image` builds, once it is in your registry.
image: ""
imagePullSecrets: []

# The files shufflefair.toml and ca.pem that `shufflefair init` has written. Pass them with --set-file.
cluster: ""
ca: ""

# Without this, only streams and tunnels are scheduled, and each agent removes the kernel's programs.
scheduleInPlace: true

# These become the keys of [in_place]: see docs/reference/configuration.md.
inPlace:
  # The nodes' own interfaces. On an overlay, add its interface, such as flannel.1.
  interfaces: [eth0]
  # The runtime's files for pods' network namespaces, as containerd and CRI-O keep them.
  pods: /run/netns/*
  # A pod's tenant goes by its "namespace", its "service-account", or "label:KEY".
  pod_tenant: namespace
  # The tenants of those whose names are not a tenant's, such as {spark-prod: etl}.
  pod_tenants: {}
  # Connections to these ports, such as ["7100-7199"], are scheduled with no plugin. That needs a default_tenant.
  unclaimed_ports: []
  # So are those with these servers, which have no agent, such as ["10.9.0.0/16:443"] for an object store.
  external: []
  default_tenant: ""

agent:
  # The payload that a node can send, such as 10Gbps. If this is empty, its link's speed decides.
  capacity: ""
  # A node joins the rack that this label of its names, such as topology.example.com/rack. Later, `host set --rack` moves it.
  rackLabel: ""
  nodeSelector: {kubernetes.io/os: linux}
  # Jobs also run on tainted nodes.
  tolerations:
    - operator: Exists
  priorityClassName: system-node-critical
  # No limit on CPU: a throttled agent leaves its ports idle.
  resources:
    requests: {cpu: "2", memory: 512Mi}

coordinator:
  # As many as `shufflefair init` was given. Five bear one that is dead and another's crash at any moment.
  replicas: 5
  nodeSelector: {}
  tolerations: []
  storage: 10Gi
  storageClassName: ""
  # No limit on CPU: a throttled leader misses its heartbeats.
  # The memory suits 2,000 hosts: see "What you need" in docs/operations.md.
  resources:
    requests: {cpu: "2", memory: 2Gi}
