//go:build linux

package members

import (
	"io/fs"
	"maps"
	"os"
	"strings"
	"testing"
)

func (s *site) contents(dir string) map[string]string {
	all := map[string]string{}
	s.must(fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			all[path] = string(s.read(dir + "/" + path))
		}
		return err
	}))
	return all
}

// Builds that spoke protocols 3 and 8 wrote these files. Each had three tenants, and one unfinished coflow.
func TestAnEarlierBuildsDirectoryIsRefusedUntouchedAndItsBackupRestores(t *testing.T) {
	for _, build := range []string{"protocol3", "protocol8"} {
		t.Run(build, func(t *testing.T) { refuseAndRestore(t, "testdata/"+build+"/data", "testdata/"+build+"/backup") })
	}
}

func refuseAndRestore(t *testing.T, data, backup string) {
	s := newSite(t, 1, 0)
	s.must(os.CopyFS(s.disk("c0"), os.DirFS(data)))
	config := "--config=" + s.config("c0")
	for _, command := range [][]string{{"coordinator", config}, {"recover", "--yes", config}, {"restore", backup, "--yes", config}} {
		if out, err := s.try(command...); err == nil || !strings.Contains(out, "restore the backup") {
			t.Errorf("%s: %v: %s", command[0], err, out)
		}
		if !maps.Equal(s.contents(s.disk("c0")), s.contents(data)) {
			t.Fatalf("%s has changed the directory", command[0])
		}
	}
	s.must(os.RemoveAll(s.disk("c0")))
	if out := s.run("restore", backup, "--yes", config); !strings.Contains(out, "3 tenants, 1 hosts and 1 unfinished") {
		t.Error(out)
	}
}
