{{- define "shufflefair.image" -}}
{{ required "set image to the one that `make image` has built" .Values.image | quote }}
{{- end }}

{{- define "shufflefair.toml" -}}
{{- /* Helm reads the numbers of a file, and of --reuse-values, as floats. */ -}}
{{- $inPlace := deepCopy .Values.inPlace -}}
{{- range $key, $value := $inPlace -}}
{{- if and (kindIs "float64" $value) (eq $value (floor $value)) }}{{ $_ := set $inPlace $key (int64 $value) }}{{ end -}}
{{- end -}}
{{- with $inPlace.unclaimed_ports }}{{ $_ := set $inPlace "unclaimed_ports" (toStrings .) }}{{ end -}}
{{ required "pass --set-file cluster=cluster/shufflefair.toml" .Values.cluster }}
{{ if .Values.scheduleInPlace }}{{ toToml (dict "in_place" $inPlace) }}{{ end }}
{{- end }}
