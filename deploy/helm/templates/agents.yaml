# Every pod reaches its node's agent at 127.0.0.1:7404.
# For streams, a job mounts the node's /run/shufflefair, which holds the agent's socket. Mount that read-only: it also holds
# the agent's copy of acknowledgements, which a job that runs as root could change.
{{- $pods := and .Values.scheduleInPlace .Values.inPlace.pods }}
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
      annotations:
        checksum/config: {{ include "shufflefair.toml" . | sha256sum | quote }}
    spec:
      nodeSelector: {{ toJson .Values.agent.nodeSelector }}
      tolerations: {{ toJson .Values.agent.tolerations }}
      priorityClassName: {{ quote .Values.agent.priorityClassName }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      # It owns the node's ports, so it uses the node's network.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      serviceAccountName: agent
      enableServiceLinks: false
      securityContext:
        runAsUser: 0 # directories on the node belong to root
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # This also gives a node that has joined whatever has changed in the ConfigMap.
        - name: join
          image: {{ include "shufflefair.image" . }}
          args:
            - join
            - --config=/config/shufflefair.toml
            - --token-file=/secret/token
            - --name=$(NODE_NAME)
            - --address=$(NODE_IP)
            {{- with .Values.agent.rackLabel }}
            - --rack-label={{ . }}
            {{- end }}
            {{- with .Values.agent.capacity }}
            - --capacity={{ . }}
            {{- end }}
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
          image: {{ include "shufflefair.image" . }}
          args:
            - agent
            - --socket=/run/shufflefair/agent.sock
            - --listen-metrics=:7405
            - --insecure-listen
            - --log-format=json
            - --real-time
          env:
            - {name: SHUFFLEFAIR_AGENT, value: /run/shufflefair/agent.sock} # for commands such as doctor
          ports:
            - {name: peers, containerPort: 7403}
            - {name: metrics, containerPort: 7405}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            initialDelaySeconds: 30
          resources: {{ toJson .Values.agent.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            appArmorProfile: {type: Unconfined} # The runtime's profile forbids writing to /sys/fs/bpf.
            capabilities:
              drop: [ALL]
              add:
                - BPF
                - NET_ADMIN
                - SYS_NICE # to go ahead of the jobs, for up to half of the node's cores
                - PERFMON # to see a program die, and to read sockets in place
                {{- if $pods }}
                - SYS_ADMIN # to enter pods' network namespaces
                {{- end }}
          volumeMounts:
            - {name: state, mountPath: /var/lib/shufflefair}
            - {name: socket, mountPath: /run/shufflefair}
            - {name: bpf, mountPath: /sys/fs/bpf} # Without scheduleInPlace, the agent removes what it has pinned there.
            {{- if .Values.scheduleInPlace }}
            - {name: network-settings, mountPath: /host/proc/sys/net} # to keep TCP from restarting its window after a pause
            {{- end }}
            {{- with $pods }}
            - {name: pods, mountPath: {{ dir . | quote }}, mountPropagation: HostToContainer, readOnly: true}
            {{- end }}
      volumes:
        - name: bpf
          hostPath: {path: /sys/fs/bpf}
        {{- if .Values.scheduleInPlace }}
        - name: network-settings
          hostPath: {path: /proc/sys/net}
        {{- end }}
        {{- with $pods }}
        - name: pods
          hostPath: {path: {{ dir . | quote }}, type: DirectoryOrCreate}
        {{- end }}
        - name: state
          hostPath: {path: /var/lib/shufflefair, type: DirectoryOrCreate}
        - name: socket
          hostPath: {path: /run/shufflefair, type: DirectoryOrCreate}
        - name: config
          configMap: {name: shufflefair}
        - name: secret
          secret: {secretName: join, defaultMode: 256} # 0400
