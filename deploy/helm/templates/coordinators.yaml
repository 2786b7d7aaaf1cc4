{{- $listed := len (regexFindAll `(?m)^\[\[coordinators\]\]` .Values.cluster -1) }}
{{- if and $listed (gt (int .Values.coordinator.replicas) $listed) }}
{{- fail (printf "the cluster's file lists %d coordinators: pass --set coordinator.replicas=%d" $listed $listed) }}
{{- end -}}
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
  replicas: {{ .Values.coordinator.replicas }}
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: shufflefair-coordinator}
  template:
    metadata:
      labels: {app.kubernetes.io/name: shufflefair-coordinator}
    spec:
      nodeSelector: {{ toJson .Values.coordinator.nodeSelector }}
      tolerations: {{ toJson .Values.coordinator.tolerations }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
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
      containers:
        - name: coordinator
          image: {{ include "shufflefair.image" . }}
          # Credentials renew themselves, so they live on the volume. The Secret only gives the first ones.
          args:
            - coordinator
            - --config=/config/shufflefair.toml
            - --credentials=/var/lib/shufflefair
            - --first-credentials=/first/$(POD_NAME).pem
            - --data-dir=/var/lib/shufflefair/data
            - --listen-metrics=:7406
            - --insecure-listen
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: api, containerPort: 7400}
            - {name: raft, containerPort: 7401}
            - {name: agents, containerPort: 7402}
            - {name: metrics, containerPort: 7406}
          # In an upgrade to a higher protocol, a member cannot catch up until the rollout has gone on to the others.
          readinessProbe:
            httpGet: {path: "/readyz?rollout", port: metrics}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            initialDelaySeconds: 30
          resources: {{ toJson .Values.coordinator.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: state, mountPath: /var/lib/shufflefair}
            - {name: config, mountPath: /config}
            - {name: first, mountPath: /first}
      volumes:
        - name: config
          configMap: {name: shufflefair}
        - name: first
          projected:
            defaultMode: 288 # 0440
            sources:
              - secret: {name: coordinators}
              - configMap: {name: shufflefair}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.coordinator.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.coordinator.storage }}}
