apiVersion: v1
kind: ConfigMap
metadata:
  name: shufflefair
data:
  shufflefair.toml: {{ include "shufflefair.toml" . | toJson }}
  ca.pem: {{ required "pass --set-file ca=cluster/ca.pem" .Values.ca | toJson }}
