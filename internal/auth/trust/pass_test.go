package trust

import (
	"strings"
	"testing"
)

func FuzzOnlyAGenuinePassNamesItsHost(f *testing.F) {
	agent := func(a *Authority, name string) *Node {
		credentials, err := a.Issue(Agent, name, 7)
		if err != nil {
			f.Fatal(err)
		}
		node, err := NewNode(credentials)
		if err != nil {
			f.Fatal(err)
		}
		return node
	}
	ours, _ := NewAuthority("test") // The name is valid.
	theirs, _ := NewAuthority("test")
	host, checker := agent(ours, "h7"), agent(ours, "other")
	if id := checker.CheckPass(host.Pass()); id != host.Identity() {
		f.Errorf("the pass of %v names %v", host.Identity(), id)
	}
	certificate, _, _ := strings.Cut(host.Pass(), ",") // Every handshake shows this.
	_, signature, _ := strings.Cut(checker.Pass(), ",")
	for _, forged := range []string{"", passPrefix, certificate, certificate + "," + signature, agent(theirs, "h7").Pass()} {
		f.Add(forged)
	}
	f.Fuzz(func(t *testing.T, forged string) {
		if id := checker.CheckPass(forged); id != (Identity{}) {
			t.Errorf("a forgery names %v", id)
		}
	})
}
