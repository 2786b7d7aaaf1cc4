package cli

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
)

// XB4.
func TestAProbeThatSentNothingFailsNoForward(t *testing.T) {
	for message, fails := range map[string]bool{tunnel.EndedEmpty: false, "it is another user's": true} {
		f := forwarder{command: []string{"probe"}, acceptBroken: true}
		f.seen.note(tunnel.Event{Kind: tunnel.Refused, From: "127.0.0.1:5000", Error: tunnel.Error{Message: message}})
		if err := f.checkConnections(); (err != nil) != fails {
			t.Errorf("after the refusal %q, the error is %v", message, err)
		}
	}
}
