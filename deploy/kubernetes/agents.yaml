# One agent on each node that is labelled shufflefair/agent=true.
# Jobs reach it by mounting the node's /run/shufflefair, which holds its socket. Mount that read-only: it also holds
# the agent's copy of acknowledgements, which a job that runs as root could change.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: agent
spec:
  minReadySeconds: 5
  updateStrategy:
    rollingUpdate: {maxUnavailable: 10%}
  selector:
    matchLabels: {app.kubernetes.io/name: shufflefair-agent}
  template:
    metadata:
      labels: {app.kubernetes.io/name: shufflefair-agent}
    spec:
      nodeSelector: {shufflefair/agent: "true"}
      # The label alone says which nodes get an agent. Jobs also run on tainted ones.
      tolerations:
        - operator: Exists
      # It owns the node's ports, so it uses the node's network.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsUser: 0 # directories on the node belong to root
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # This also gives a node that has joined whatever has changed in the ConfigMap.
        - name: join
          image: shufflefair
          args:
            - join
            - --config=/config/shufflefair.toml
            - --token-file=/secret/token
            - --name=$(NODE_NAME)
            - --address=$(NODE_IP)
            - --capacity=10Gbps
          env:
            - name: NODE_NAME
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            - name: NODE_IP
              valueFrom:
                fieldRef: {fieldPath: status.hostIP}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: state, mountPath: /var/lib/shufflefair}
            - {name: config, mountPath: /config}
            - {name: secret, mountPath: /secret}
      containers:
        - name: agent
          image: shufflefair
          args:
            - agent
            - --socket=/run/shufflefair/agent.sock
            - --listen-metrics=:7405
            - --insecure-listen
            - --log-format=json
            - --real-time
          ports:
            - {name: peers, containerPort: 7403}
            - {name: metrics, containerPort: 7405}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            initialDelaySeconds: 30
          # No limit on CPU: a throttled agent leaves its ports idle.
          resources:
            requests: {cpu: "2", memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            # Without the first two, another user of the node can fail a tunnel's coflow. A node without tunnels needs neither.
            # SYS_NICE lets the agent go ahead of the jobs, for up to half of the node's cores.
            capabilities: {drop: [ALL], add: [BPF, NET_ADMIN, SYS_NICE]}
          volumeMounts:
            - {name: state, mountPath: /var/lib/shufflefair}
            - {name: socket, mountPath: /run/shufflefair}
      volumes:
        - name: state
          hostPath: {path: /var/lib/shufflefair, type: DirectoryOrCreate}
        - name: socket
          hostPath: {path: /run/shufflefair, type: DirectoryOrCreate}
        - name: config
          configMap: {name: shufflefair}
        - name: secret
          secret: {secretName: join, defaultMode: 256} # 0400
