{{- define "shufflefair.image" -}}
{{ required "set image to the one that `make image` has built" .Values.image | quote }}
{{- end }}

{{- define "shufflefair.toml" -}}
{{- /* Helm reads a file's numbers as floats. */ -}}
{{- $inPlace := deepCopy .Values.inPlace -}}
{{- if kindIs "float64" $inPlace.probe_port }}{{ $_ := set $inPlace "probe_port" (int64 $inPlace.probe_port) }}{{ end -}}
{{- with $inPlace.unclaimed_ports }}{{ $_ := set $inPlace "unclaimed_ports" (toStrings .) }}{{ end -}}
{{ required "pass --set-file cluster=cluster/shufflefair.toml" .Values.cluster }}
{{ if .Values.scheduleInPlace }}{{ toToml (dict "in_place" $inPlace) }}{{ end }}
{{- end }}
