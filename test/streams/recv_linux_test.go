package streams_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// recv returns a shell line that runs in dir, and in which "$@" is `shufflefair recv` for flow 0.
func (s site) recv(dir, ticket, line string) *exec.Cmd {
	self, err := os.Executable()
	s.check(err)
	cmd := exec.CommandContext(s.ctx, "sh", "-c", line, "sh", self, "recv", "--quiet", "--agent", s.Socket(1))
	cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), asBinary+"=1", "SHUFFLEFAIR_TICKET="+ticket), os.Stderr
	return cmd
}

// transfer returns a directory in which the line has run, and whether both ends were told of success.
func (s site) transfer(content []byte, line string, edit ...func(*exec.Cmd)) (dir string, err error) {
	dir, ticket := s.TempDir(), s.register("ann").Ticket
	w := s.send(s.on(0), ticket, 0, nil)
	closed := start(func() error {
		_, err := w.Write(content)
		return errors.Join(err, w.Close())
	})
	cmd := s.recv(dir, ticket, line)
	for _, e := range edit {
		e(cmd)
	}
	if err := cmd.Run(); err != nil {
		return dir, err
	}
	return dir, <-closed
}

// The link `stdout` is what /dev/stdout is. To name that itself would harm the machine, if root runs the test.
func TestRecvWritesWhereALinkPoints(t *testing.T) {
	for name, line := range map[string]string{
		"control":     `"$@" > out`,
		"/dev/stdout": `ln -s /proc/self/fd/1 stdout && "$@" stdout > out`,
		"a file":      `echo old > out && ln -s out link && "$@" link`,
	} {
		t.Run(name, func(t *testing.T) {
			dir, err := newSite(t).transfer([]byte("hello"), line)
			if got, _ := os.ReadFile(filepath.Join(dir, "out")); err == nil && string(got) != "hello" {
				t.Errorf("both ends were told of success, and the file holds %q", got)
			}
		})
	}
}

func TestRecvKeepsToTheUmask(t *testing.T) {
	s := newSite(t)
	dir, err := s.transfer([]byte("secret"), `umask 077 && "$@" out`)
	s.check(err)
	info, err := os.Stat(filepath.Join(dir, "out"))
	s.check(err)
	if info.Mode().Perm() != 0o600 {
		t.Errorf("under umask 077 the file is %v", info.Mode())
	}
}

// The device has room for 1 MB of its 8, as a thin volume may. Only a sync tells of that.
func TestRecvSyncsABlockDevice(t *testing.T) {
	testenv.Long(t)
	if err := exec.Command("losetup", "-f").Run(); err != nil || os.Geteuid() != 0 {
		testenv.Missing(t, "it takes root and a loop device")
	}
	content := bytes.Repeat([]byte("data"), 1<<20)
	dir, err := newSite(t).transfer(content, `mkdir thin && mount -t tmpfs -o size=1m none thin && truncate -s 8m thin/image &&
		device=$(losetup -f --show thin/image) || exit 77
		"$@" $device; code=$?; losetup -d $device; head -c 4m thin/image > out; exit $code`,
		func(cmd *exec.Cmd) { cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS} })
	if exit, is := errors.AsType[*exec.ExitError](err); err != nil && (!is || exit.ExitCode() == 77) {
		testenv.Missing(t, "no device could be made: "+err.Error())
	}
	if got, _ := os.ReadFile(filepath.Join(dir, "out")); err == nil && !bytes.Equal(got, content) {
		t.Errorf("both ends were told of success, and the device lacks %d bytes of %d", bytes.Count(got, []byte{0}), len(content))
	}
}

func TestRecvThatIsKilledLeavesNothing(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			s := newSite(t)
			dir, ticket := t.TempDir(), s.register("ann").Ticket
			cmd := s.recv(dir, ticket, `exec "$@" out`)
			s.check(cmd.Start())
			s.check(s.send(s.on(0), ticket, 0, make([]byte, 1<<20)).Flush())
			time.Sleep(200 * time.Millisecond)
			s.check(cmd.Process.Signal(signal))
			_ = cmd.Wait()
			if left, _ := filepath.Glob(filepath.Join(dir, "*")); len(left) > 0 {
				t.Errorf("the directory holds %s", strings.TrimPrefix(left[0], dir+"/"))
			}
		})
	}
}

func TestRecvWritesWhereTheShellWould(t *testing.T) {
	for name, c := range map[string]struct{ line, want string }{
		"a link to no file":       {`ln -s out link && "$@" link && test -L link`, "hello"},
		"links in a row":          {`mkdir d && ln -s ../out d/b && ln -s d/b a && "$@" a && test -L a -a -L d/b`, "hello"},
		"above a linked folder":   {`mkdir -p a b/c && ln -s ../b/c a/link && "$@" a/link/../file && cp b/file out`, "hello"},
		"appending":               {`printf 'oh, ' > out && ln -s /proc/self/fd/1 stdout && "$@" stdout >> out`, "oh, hello"},
		"between other output":    {`{ printf '<' && "$@" /dev/fd/3 3>&1 && printf '>'; } > out`, "<hello>"},
		"a named pipe":            {`mkfifo pipe && { cat pipe > out & "$@" pipe && wait; }`, "hello"},
		"a file keeps its rights": {`echo old > file && chmod 640 file && umask 077 && "$@" file && stat -c %a file > out`, "640\n"},
	} {
		t.Run(name, func(t *testing.T) {
			dir, err := newSite(t).transfer([]byte("hello"), c.line)
			if got, _ := os.ReadFile(filepath.Join(dir, "out")); err != nil || string(got) != c.want {
				t.Errorf("the file holds %q, and not %q: %v", got, c.want, err)
			}
		})
	}
}

// The program behind recv takes a page every 0.2 s, for twice the idle time-out.
func TestASlowProgramBehindRecvKeepsItsCoflowAlive(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	cf, err := s.Client("ann", 0).Register(s.ctx, client.Registration{IdleTimeout: 6 * time.Second})
	s.check(err)
	w := s.send(s.on(0), cf.Ticket, 0, nil)
	closed := start(func() error {
		_, err := w.Write(make([]byte, 2<<20))
		return errors.Join(err, w.Close())
	})
	cmd := s.recv(t.TempDir(), cf.Ticket, `"$@"`)
	out, err := cmd.StdoutPipe()
	s.check(err)
	s.check(cmd.Start())
	for range 60 {
		_, err := io.ReadFull(out, make([]byte, 4<<10))
		s.check(err)
		time.Sleep(200 * time.Millisecond)
	}
	_, err = io.Copy(io.Discard, out)
	s.check(errors.Join(err, cmd.Wait(), <-closed))
}
