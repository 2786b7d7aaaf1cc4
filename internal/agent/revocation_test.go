package agent

import (
	"io"
	"os"
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestARevocationOutlivesItsAgent(t *testing.T) {
	b := newTestbed(t, 1)
	b.agents[0].setRevoked(true)
	b.restart(0)
	b.expect(b.agents[0].CheckMembership(), errRevoked)

	for text, want := range map[string]error{
		"A coordinator has said that host 0 is no longer in the cluster.\n": errRevoked,
		"A coordinator has said that host 1 is no longer in the cluster.\n": nil,
		`{"version":2,"facts":{"revoked_host":0}}`:                          errRevoked,
		`{"version":2,"facts":{"revoked_host":1}}`:                          nil,
		"": nil,
	} {
		b.expect(os.WriteFile(b.agents[0].revocationPath(), []byte(text), 0o644), nil)
		b.restart(0)
		if got := b.agents[0].CheckMembership(); got != want {
			t.Errorf("%q gives %v, want %v", text, got, want)
		}
	}
}

// GA13
func TestARemovedHostOpensNoStream(t *testing.T) {
	b := newTestbed(t, 1)
	b.agents[0].setRevoked(true)
	own := b.client(0)
	go io.Copy(io.Discard, b.reader(own, 0))
	b.expect(b.writer(own, 0, "h0").Close(), wire.Denied)
}
