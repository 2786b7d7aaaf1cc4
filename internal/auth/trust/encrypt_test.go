package trust_test

import (
	"bytes"
	"testing"

	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
)

func FuzzOnlyItsClustersCoordinatorsReadAnEncryptedToken(f *testing.F) {
	own := trusttest.New(f)
	agent, member, stranger := own.Agent(0), own.Coordinator("c0"), trusttest.New(f).Coordinator("c0")
	f.Add("")
	f.Add("a.b.c")
	f.Fuzz(func(t *testing.T, text string) {
		token := "a long secret " + text
		copies := agent.EncryptToken(token)
		if got, _ := member.DecryptToken(append([][]byte{[]byte(text)}, copies...)); got != token || bytes.Contains(copies[0], []byte(token)) {
			t.Errorf("a coordinator reads %q from %q", got, copies)
		}
		_, byAgent := agent.DecryptToken(copies)
		if _, byStranger := stranger.DecryptToken(copies); byAgent || byStranger {
			t.Errorf("read by the agent: %t, and by another cluster: %t", byAgent, byStranger)
		}
	})
}
