package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Some commands print the Go client's types, and others the API's answers. Protobuf's JSON has a coflow's ID and counts as
// strings, and a state as STATE_COMPLETE. This file writes those as the Go client does, so that all commands agree.

// apiJSON returns an answer on one line.
func apiJSON(answer proto.Message) (json.RawMessage, error) {
	text, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(answer)
	if err != nil {
		return nil, err
	}
	var compact bytes.Buffer
	if err := json.Compact(&compact, text); err != nil {
		return nil, err
	}
	return alike(compact.Bytes(), answer.ProtoReflect().Descriptor()), nil
}

// alike rewrites a message that protojson has written.
func alike(text []byte, message protoreflect.MessageDescriptor) []byte {
	var values map[string]json.RawMessage
	if json.Unmarshal(text, &values) != nil { // It is a time or a duration.
		return text
	}
	var members [][]byte
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		value, present := values[string(field.Name())]
		var items []json.RawMessage
		switch {
		case !present:
			continue
		case field.IsList() && json.Unmarshal(value, &items) == nil:
			written := make([][]byte, len(items))
			for i, item := range items {
				written[i] = valueAlike(item, field)
			}
			value = fmt.Appendf(nil, "[%s]", bytes.Join(written, []byte(",")))
		case !field.IsMap():
			value = valueAlike(value, field)
		}
		members = append(members, fmt.Appendf(nil, "%q:%s", field.Name(), value))
	}
	return fmt.Appendf(nil, "{%s}", bytes.Join(members, []byte(",")))
}

func valueAlike(value []byte, field protoreflect.FieldDescriptor) []byte {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return alike(value, field.Message())
	case protoreflect.Uint64Kind, protoreflect.Int64Kind:
		if field.Name() == "id" || field.Parent().Name() == "Coflow" {
			return bytes.Trim(value, `"`)
		}
	case protoreflect.EnumKind:
		if _, state, isState := strings.Cut(string(value), "STATE_"); isState {
			return []byte(`"` + strings.ToLower(state))
		}
	}
	return value
}
