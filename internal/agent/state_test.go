package agent

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestStateOpensUnlessItsFormatIsNewer(t *testing.T) {
	settings := must(json.Marshal(coflow.DefaultSettings()))
	for format, opens := range map[string]bool{"": true, `"Format":1,`: true, `"Format":2,`: true, `"Format":3,`: false} {
		s, err := parseState(fmt.Appendf(nil, `{%s"Capacity":1000,"Settings":%s,"Secrets":["a"]}`, format, settings))
		if opens != (err == nil) || opens && len(s.Secrets) != 1 {
			t.Errorf("with %q it has the secrets %q: %v", format, s.Secrets, err)
		}
	}
}

func TestSavedStateNamesItsFormat(t *testing.T) {
	b := newTestbed(t, 1)
	b.eventually("the state was saved with its format", func() bool {
		text, _ := os.ReadFile(b.agents[0].statePath()) // It may be yet to come.
		s, err := parseState(text)
		return err == nil && s.Format == 1
	})
}

func TestALargeDirectoryIsSavedAsDifferences(t *testing.T) {
	b := newTestbed(t, 1)
	node := *b.agents[0].node
	node.Cluster = new(*node.Cluster) // The running agent reads the paths.
	node.Paths.Data = t.TempDir()
	a := &Agent{node: &node, log: b.agents[0].log}
	saved := must(a.loadState())
	for h := range coflow.Host(1000) {
		saved.Directory.Hosts = append(saved.Directory.Hosts, wire.HostEntry{Host: h, Name: fmt.Sprint("h", h)})
	}
	b.expect(a.saveState(saved), nil)
	saved.Directory.Hosts = slices.Clone(saved.Directory.Hosts)
	saved.Directory.Hosts[7].Drained = true
	b.expect(a.saveState(saved), nil)
	loaded := must(new(Agent{node: &node, log: a.log}).loadState())
	if size := must(os.Stat(a.statePath())).Size(); size > 2000 || !slices.Equal(loaded.Directory.Hosts, saved.Directory.Hosts) {
		t.Errorf("a state of %d bytes came back with %d hosts", size, len(loaded.Directory.Hosts))
	}
	b.expect(Forget(node.Paths.Data), nil)
	if left := must(os.ReadDir(node.Paths.Data)); len(left) > 0 {
		t.Errorf("%v outlast the host", left)
	}
}
