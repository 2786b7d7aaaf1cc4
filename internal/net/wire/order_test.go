package wire

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

// A reader that looks for an absent field skips all lower ones. So one that is walked too late is lost, but only sometimes.
func TestControlFieldsAreWalkedInOrder(t *testing.T) {
	for _, message := range fullControlMessages() {
		var last protowire.Number
		for rest := message.Append(nil); len(rest) > 0; {
			number, _, size := protowire.ConsumeField(rest)
			if size < 0 || number < last {
				t.Fatalf("%T: field %d follows field %d", message, number, last)
			}
			last = number
			rest = rest[size:]
		}
	}
}
