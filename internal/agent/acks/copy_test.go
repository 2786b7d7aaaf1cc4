package acks

import (
	"os"
	"path/filepath"
	"testing"
)

// VF2.
func TestACopyShowsWhetherAnOlderAgentWroteIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "copy")
	header := func() []byte { return []byte("ours") }
	source := Source{All: func() Contents { return Contents{} }}
	for _, byOlder := range []bool{false, false, true, false} {
		if byOlder {
			if err := os.WriteFile(path, header(), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		c, _ := OpenCopy(path, header, source)
		if c.WasOlder() != byOlder {
			t.Errorf("an older agent wrote it: %v, and the copy says otherwise", byOlder)
		}
		c.Rewrite()
		c.Close()
	}
}
