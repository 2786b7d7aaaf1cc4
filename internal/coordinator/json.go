package coordinator

import (
	"errors"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// strictJSON refuses fields that it does not know. People write JSON by hand, and a seal with a misspelt field would
// otherwise name no flows, and complete at once. Its value is the name of its media subtype.
type strictJSON string

func (j strictJSON) Name() string { return string(j) }

func (strictJSON) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (strictJSON) Unmarshal(text []byte, message any) error {
	if len(text) == 0 {
		return errors.New("the request is empty: send a JSON object, such as {}")
	}
	return protojson.Unmarshal(text, message.(proto.Message))
}
