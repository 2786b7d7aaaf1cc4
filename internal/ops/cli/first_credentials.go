package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// takeFirstCredentials gives an empty directory a copy of a coordinator's file, and of the authority's files beside it.
// The node's file comes last, so a start that is cut short begins again.
func takeFirstCredentials(nodeFile, dir string) error {
	if nodeFile == "" {
		return nil
	}
	if dir == "" {
		return errors.New("--first-credentials needs --credentials")
	}
	if _, err := os.Stat(filepath.Join(dir, trust.NodeFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	beside := filepath.Dir(nodeFile)
	for _, file := range []struct{ name, from string }{
		{trust.RootsFile, filepath.Join(beside, trust.RootsFile)},
		{trust.AuthorityFile, filepath.Join(beside, trust.AuthorityFile)},
		{trust.NodeFile, nodeFile},
	} {
		text, err := os.ReadFile(file.from)
		if err == nil {
			err = durable.WriteFile(filepath.Join(dir, file.name), text, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
