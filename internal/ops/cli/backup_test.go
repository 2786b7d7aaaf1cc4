package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// The link `stdout` is what /dev/stdout is. To name that itself, or a device, would harm the machine if root runs the test.
func TestABackupReplacesNoLinkAndNoPipe(t *testing.T) {
	d := newRunbookTest(t)
	dir := t.TempDir()
	at := func(name string) string { return filepath.Join(dir, name) }
	output, err := os.Create(at("output"))
	d.must(err)
	defer output.Close()
	d.must(os.WriteFile(at("file"), nil, 0o600))
	d.must(os.Symlink("file", at("link")))
	d.must(os.Symlink(fmt.Sprint("/dev/fd/", output.Fd()), at("stdout")))
	d.must(syscall.Mkfifo(at("pipe"), 0o600))

	d.exits(exitOK, "saved", d.asAdmin("backup", at("link"))...)
	if saved, _ := os.ReadFile(at("file")); len(saved) == 0 {
		t.Error("the file behind the link is still empty")
	}
	d.exits(exitUsage, "name a regular file", d.asAdmin("backup", at("stdout"))...)
	d.exits(exitUsage, "name a regular file", d.asAdmin("backup", at("pipe"))...)
	for _, name := range []string{"link", "stdout", "pipe"} {
		if info, err := os.Lstat(at(name)); err != nil || info.Mode().IsRegular() {
			t.Errorf("%s has been replaced: %v", name, err)
		}
	}
}

// `backup - | gzip` would keep a line of text, and leave the backup in a file named "-".
func TestABackupTakesNoDashForAFile(t *testing.T) {
	d := newRunbookTest(t)
	d.exits(exitUsage, "name a regular file", d.asAdmin("backup", "-")...)
}
