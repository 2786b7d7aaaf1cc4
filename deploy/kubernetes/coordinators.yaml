apiVersion: v1
kind: Service
metadata:
  name: coordinators
spec:
  clusterIP: None
  # Members must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: shufflefair-coordinator}
  ports:
    - {name: api, port: 7400}
    - {name: raft, port: 7401}
    - {name: agents, port: 7402}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: coordinators
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: shufflefair-coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: coordinators
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: shufflefair-coordinator}
  template:
    metadata:
      labels: {app.kubernetes.io/name: shufflefair-coordinator}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: shufflefair-coordinator}
      initContainers:
        # Credentials renew themselves, so they live on the volume. The Secret only gives the first ones.
        - name: credentials
          image: shufflefair
          workingDir: /var/lib/shufflefair
          command:
            - sh
            - -ec
            - |
              test -e node.pem && exit
              umask 077
              cat /config/ca.pem > ca.pem
              cat /secret/authority.pem > authority.pem
              cat "/secret/$HOSTNAME.pem" > node.pem
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: state, mountPath: /var/lib/shufflefair}
            - {name: config, mountPath: /config}
            - {name: secret, mountPath: /secret}
      containers:
        - name: coordinator
          image: shufflefair
          args:
            - coordinator
            - --config=/config/shufflefair.toml
            - --credentials=/var/lib/shufflefair
            - --data-dir=/var/lib/shufflefair/data
            - --listen-metrics=:7406
            - --insecure-listen
            - --log-format=json
          ports:
            - {name: api, containerPort: 7400}
            - {name: raft, containerPort: 7401}
            - {name: agents, containerPort: 7402}
            - {name: metrics, containerPort: 7406}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            initialDelaySeconds: 30
          # No limit on CPU: a throttled leader misses its heartbeats.
          # The memory suits 2,000 hosts: see "What you need" in docs/operations.md.
          resources:
            requests: {cpu: "2", memory: 2Gi}
          securityContext: *confined
          volumeMounts:
            - {name: state, mountPath: /var/lib/shufflefair}
            - {name: config, mountPath: /config}
      volumes:
        - name: config
          configMap: {name: shufflefair}
        - name: secret
          secret: {secretName: coordinators, defaultMode: 288} # 0440
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
