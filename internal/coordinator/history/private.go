package history

import (
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"
)

// Records have every tenant's names and reasons, and the operator may have made their directory readable for all.

const (
	privateMode = 0o600
	privateName = "history"
)

// privateFiles makes each file before SQLite does, which would leave its mode to the umask. A later change of the mode would not
// stop a reader that had opened the file by then.
type privateFiles struct{ vfs.VFSFilename }

func init() { vfs.Register(privateName, privateFiles{vfs.Find("").(vfs.VFSFilename)}) }

func (p privateFiles) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if name != nil && flags&vfs.OPEN_CREATE != 0 {
		if f, err := os.OpenFile(name.String(), os.O_RDWR|os.O_CREATE|os.O_EXCL, privateMode); err == nil { // SQLite meets any error again.
			f.Close()
		}
	}
	return p.VFSFilename.OpenFilename(name, flags)
}

func openPrivately(path string, flags sqlite3.OpenFlag) (*sqlite3.Conn, error) {
	uri := url.URL{Scheme: "file", OmitHost: true, Path: path, RawQuery: "vfs=" + privateName}
	return sqlite3.OpenFlags(uri.String(), flags|sqlite3.OPEN_URI)
}

// makePrivate takes the files that an earlier release has left, with their journals.
func (s *Store) makePrivate(files []fs.DirEntry) {
	for _, f := range files {
		if isSegment, _ := filepath.Match("v[0-9]*-[0-9]*.db*", f.Name()); isSegment || strings.HasPrefix(f.Name(), damagedName) {
			if err := os.Chmod(filepath.Join(s.Dir, f.Name()), privateMode); err != nil {
				s.Log.Warn("other users may be able to read a file of the history: give it to the coordinator's user", "error", err)
			}
		}
	}
}
