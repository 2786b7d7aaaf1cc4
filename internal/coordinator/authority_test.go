package coordinator_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// D21. Agents pass the directory on to each other during an outage. It is
// worthless once the authority that signed it is retired.
func TestWhatAgentsKeepIsSignedAgainByANewAuthority(t *testing.T) {
	t.Parallel()
	c := coordinatortest.New(t, 3)
	startAgents(t, c)
	saved := func() wire.Directory {
		var state struct{ Directory wire.Directory }
		text, _ := os.ReadFile(filepath.Join(c.Host("h0"), c.Paths.Data, "agent.json")) // It may be yet to come.
		_ = json.Unmarshal(text, &state)
		return state.Directory
	}
	eventually(t, "the first directory", func() bool { return saved().Signature != "" })
	next := must(trust.NewAuthority(c.Name))(t)
	for _, m := range c.Coordinators {
		node := must(trust.LoadNode(c.Coordinator(m.Name)))(t)
		must(0, node.Trust(next))(t)
		must(0, node.SignWith(next))(t)
	}
	afterwards := must(trust.NewNode(must(next.Issue(trust.Agent, "h0", 0))(t)))(t)
	eventually(t, "the new authority's signatures", func() bool {
		d := saved()
		return afterwards.IsSignedDirectory(d.Signed(), d.Signature)
	})
}
