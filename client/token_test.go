package client

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestATokenFileIsFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "token")
		if _, err := TokenFile(path); err == nil {
			t.Error("a missing file was taken")
		}
		_ = os.WriteFile(path, []byte("first\n"), 0o600)
		current, _ := TokenFile(path)
		for _, step := range [][2]string{{"", "first"}, {"second\n", "second"}} {
			_ = os.WriteFile(path, []byte(step[0]), 0o600)
			time.Sleep(time.Second)
			if got := current(); got != step[1] {
				t.Errorf("with %q in the file the token is %q", step[0], got)
			}
		}
	})
}
