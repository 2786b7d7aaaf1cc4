package cli

// This file keeps a joined host's configuration up to date.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// followedFile is a copy of the cluster's file, as it was when this host last took its changes.
func (j *joiner) followedFile() string { return filepath.Join(j.dir, "followed.toml") }

// followClusterFile takes over what has changed in the file that --config names.
func (j *joiner) followClusterFile() error {
	path := j.cmd.Flag("config").Value.String()
	if path == "" || isSameFile(path, j.file()) {
		return nil
	}
	now, errNow := config.Read(path)
	own, errOwn := config.Read(j.file())
	if err := errors.Join(errNow, errOwn); err != nil {
		return badInput(err)
	}
	if now.Name != own.Name {
		return badInputf("%s describes cluster %q, and this host belongs to %q: pass another --config or --dir", path, now.Name, own.Name)
	}
	wanted := now
	was, err := config.Read(j.followedFile())
	if errors.Is(err, fs.ErrNotExist) {
		was, wanted = j.firstChange(own, now)
	} else if err != nil {
		return badInputf("%w; if you delete that file, each key that %s sets replaces this host's", err, path)
	}
	if changed := own.Follow(was, wanted); len(changed) > 0 {
		if err := saveConfig(j.file(), own); err != nil {
			return err
		}
		fmt.Fprintf(j.cmd.ErrOrStderr(), "Took %s from %s.\n", strings.Join(changed, ", "), path)
	}
	return saveConfig(j.followedFile(), now)
}

// firstChange is for a host that has followed no file yet. It leads from what the leader gave to that with the file's keys.
func (j *joiner) firstChange(own, file *config.Cluster) (was, wanted *config.Cluster) {
	unset := config.Default(file.Name)
	was = j.lastGiven(*unset)
	wanted = new(*was)
	wanted.Follow(unset, file)
	if j.hasJustJoined { // The file's list may be older than the leader's.
		wanted.Coordinators = was.Coordinators
	}
	if _, err := config.Read(j.givenFile()); err != nil { // Any key that this host sets may be an edit.
		edits := *own
		edits.Coordinators = unset.Coordinators
		if kept := wanted.Follow(unset, &edits); len(kept) > 0 {
			fmt.Fprintf(j.cmd.ErrOrStderr(), "Kept this host's own %s. Edit %s if you want other values.\n", strings.Join(kept, ", "), j.file())
		}
	}
	return was, wanted
}

func isSameFile(path, other string) bool {
	a, errA := os.Stat(path)
	b, errB := os.Stat(other)
	return errA == nil && errB == nil && os.SameFile(a, b)
}

// saveConfig writes nothing if the file is up to date, so that a host with a full disk still starts.
func saveConfig(path string, c *config.Cluster) error {
	text, err := c.Text()
	if err != nil {
		return badInputf("%s: %w", path, err)
	}
	if old, _ := os.ReadFile(path); bytes.Equal(old, text) {
		return nil
	}
	return durable.WriteFile(path, text, 0o644)
}

// takeConfiguration saves what the leader has given to a host that joins. A host that returns to its cluster keeps its own keys.
func (j *joiner) takeConfiguration(text string) error {
	given, err := config.Parse([]byte(text))
	if err != nil {
		return fmt.Errorf("the leader's configuration: %w", err)
	}
	own := *given
	own.Hosts = slices.Clone(given.Hosts)
	if former, err := config.Read(j.file()); err == nil && former.Name == given.Name {
		if kept := own.KeepOwn(former, j.lastGiven(*given)); len(kept) > 0 {
			fmt.Fprintf(j.cmd.ErrOrStderr(), "Kept this host's own %s.\n", strings.Join(kept, ", "))
		}
	} else if err := os.RemoveAll(j.followedFile()); err != nil {
		return err
	}
	if err := saveConfig(j.file(), &own); err != nil {
		return err
	}
	return saveConfig(j.givenFile(), given)
}

// givenFile is a copy of what the leader gave this host when it last joined.
func (j *joiner) givenFile() string { return filepath.Join(j.dir, "given.toml") }

// lastGiven reads the givenFile. Without one, any key may have been edited, so none counts as changed but encryption that is now on.
func (j *joiner) lastGiven(now config.Cluster) *config.Cluster {
	if was, err := config.Read(j.givenFile()); err == nil {
		return was
	}
	now.EncryptPayload = false
	return &now
}
