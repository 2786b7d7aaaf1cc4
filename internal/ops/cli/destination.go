package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"

	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// A destination is where recv writes.
type destination struct {
	io.Writer
	discard func()
}

// descriptorPath matches the names that stand for a process's open files, and to which /dev/stdout leads.
var descriptorPath = regexp.MustCompile(`^(?:/dev|/proc/(\d+)(?:/task/\d+)?)/fd/(\d+)$`)

// openDestination replaces only a regular file, and never a link to one. All else is written in place.
func openDestination(ctx context.Context, path string) (destination, error) {
	d, err := openBehindLinks(ctx, path)
	if err != nil {
		return d, fmt.Errorf("cannot write %s: %w", path, err)
	}
	return d, nil
}

func openBehindLinks(ctx context.Context, path string) (destination, error) {
	info, err := os.Stat(path) // This also fails for a link that the kernel would refuse to follow.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return destination{}, err
	}
	target, err := followLinks(path)
	if err != nil {
		return destination{}, err
	}
	var file *os.File
	switch open := descriptorPath.FindStringSubmatch(target); {
	case open != nil && (open[1] == "" || open[1] == ownProcess()):
		file, err = duplicate(open[2], path)
	case open != nil, info != nil && !info.Mode().IsRegular():
		file, err = unlessEnded(ctx, func() (*os.File, error) { return os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0) })
	default:
		draft, err := durable.CreateForUser(target)
		if err != nil {
			return destination{}, err
		}
		return destination{draft, draft.Discard}, nil
	}
	return destination{file, func() { file.Close() }}, err
}

// ownProcess is this process's number as /proc has it, which may belong to another namespace.
func ownProcess() string {
	number, _ := os.Readlink("/proc/self")
	return number
}

// duplicate shares the position of a descriptor that the shell has opened, and so keeps to its `>>`.
func duplicate(descriptor, name string) (*os.File, error) {
	fd, err := strconv.Atoi(descriptor)
	if err == nil {
		fd, err = syscall.Dup(fd)
	}
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// followLinks returns the name to which path leads, whether or not a file has it. It stops at a descriptor.
func followLinks(path string) (string, error) {
	const maxLinks = 40
	for range maxLinks {
		dir, name := filepath.Split(path) // Unlike filepath.Dir, this leaves "link/.." for EvalSymlinks.
		dir, err := filepath.EvalSymlinks(dir)
		if err != nil {
			return "", err
		}
		path = filepath.Join(dir, name)
		next, err := os.Readlink(path)
		if err != nil || descriptorPath.MatchString(path) {
			return path, nil
		}
		if !filepath.IsAbs(next) {
			next = dir + "/" + next
		}
		path = next
	}
	return "", syscall.ELOOP
}

// is reports whether the destination and w are one file.
func (d destination) is(w io.Writer) bool {
	ours, ok := d.Writer.(*os.File)
	theirs, alsoOK := w.(*os.File)
	if !ok || !alsoOK {
		return false
	}
	a, err := ours.Stat()
	b, otherErr := theirs.Stat()
	return err == nil && otherErr == nil && os.SameFile(a, b) && a.Mode().Type()&fs.ModeCharDevice == 0
}

// pace has a pipe or a socket written a page at a time. The flow is seen to move only as it is read, and one large write to a
// slow program could outlast its coflow's idle time-out.
func (d destination) pace(flow io.Reader) io.Reader {
	if file, ok := d.Writer.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().Type()&(fs.ModeNamedPipe|fs.ModeSocket) != 0 {
			return pageReader{flow}
		}
	}
	return flow
}

type pageReader struct{ from io.Reader }

func (r pageReader) Read(p []byte) (int, error) { return r.from.Read(p[:min(len(p), 4<<10)]) }

// commit makes the bytes durable if they went to a file or a disk, also one to which the shell has redirected the output.
func (d destination) commit() error {
	switch w := d.Writer.(type) {
	case *durable.Draft:
		return w.Commit()
	case *os.File:
		return syncInPlace(w)
	}
	return nil
}

func syncInPlace(file *os.File) error {
	info, err := file.Stat()
	switch {
	case err != nil:
		return err
	case info.Mode().Type() == fs.ModeDevice:
		return file.Sync()
	case !info.Mode().IsRegular():
		return nil
	}
	if err := file.Sync(); err != nil {
		return err
	}
	// The shell may just have made the file, so its name needs a sync too, where this process can find that.
	name, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
	if err != nil {
		return nil
	}
	err = durable.SyncDir(filepath.Dir(name))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
