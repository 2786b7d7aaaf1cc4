package wal

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// VC5. Root has run `recover` for a coordinator that is another user.
func TestANewMarkBelongsToTheLogsOwner(t *testing.T) {
	const user = 4321
	dir := t.TempDir()
	if os.Chown(dir, user, user) != nil {
		testenv.Missing(t, "this test needs root")
	}
	m := readMark(dir)
	defer m.close()
	if err := m.set(1, true); err != nil {
		t.Fatal(err)
	}
	if file, err := os.Stat(filepath.Join(dir, markName)); err != nil || file.Sys().(*syscall.Stat_t).Uid != user {
		t.Errorf("the log's owner cannot write its mark: %v", err)
	}
}
