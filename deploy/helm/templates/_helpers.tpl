{{- define "shufflefair.image" -}}
{{ required "set image to the one that `make image` has built" .Values.image | quote }}
{{- end }}

{{- define "shufflefair.toml" -}}
{{ required "pass --set-file cluster=cluster/shufflefair.toml" .Values.cluster }}
{{ if .Values.scheduleInPlace }}{{ toToml (dict "in_place" .Values.inPlace) }}{{ end }}
{{- end }}
