package textfile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestEveryEditorsFileGivesTheSameText(t *testing.T) {
	for _, saved := range []string{"aé", "\xef\xbb\xbfaé", "\xff\xfea\x00\xe9\x00", "\xfe\xff\x00a\x00\xe9"} {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if text, err := Read(path); err != nil || string(text) != "aé" {
			t.Errorf("%q is read as %q: %v", saved, text, err)
		}
	}
}
