//go:build linux

package disks

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// fill takes all the room in dir.
func (s *site) fill(dir string) {
	file, err := os.Create(filepath.Join(dir, "spill"))
	s.must(err)
	defer file.Close()
	for _, size := range []int{1 << 20, 4096, 4096, 4096} {
		for err = nil; err == nil; {
			_, err = file.Write(make([]byte, size))
		}
		_ = file.Sync()
	}
}

// The agent runs as an ordinary user, as under its systemd unit, and something of root's has filled the disk.
func TestAnAgentRestartsOnABadDisk(t *testing.T) {
	for _, fault := range []string{"none", "full", "read-only"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1, 2)
			d := s.onDrive("h1", 32<<20)
			s.must(os.WriteFile(s.config("h1"), regexp.MustCompile(`tunnel_ports = .*`).ReplaceAll(s.read(s.config("h1")), []byte("tunnel_ports = ['7337']")), 0o644))
			s.shell("chmod", "a+rx", s.dir, s.path(), s.path("hosts"), filepath.Dir(cluster.Binary()))
			s.shell("chown", "-R", "65534:65534", d.home)
			s.adjust = func(name string, cmd *exec.Cmd) {
				if name == "h1" {
					cmd.SysProcAttr.Credential = &syscall.Credential{Uid: 65534, Gid: 65534}
				}
			}
			s.start("c0", "h0", "h1")
			s.awaitReady("c0", "h0", "h1")
			c := s.connect("ads")
			finish := s.longFlow(c, s.register(c, "long"))
			time.Sleep(1500 * time.Millisecond)
			switch fault {
			case "full":
				s.fill(d.home)
			case "read-only": // as ext4 does after an error
				d.set(failing)
				eventually(5*time.Second, func() bool {
					_ = exec.Command("sync", "-f", d.home).Run()
					return errors.Is(os.WriteFile(filepath.Join(d.home, "x"), nil, 0o600), syscall.EROFS)
				})
				d.set(well)
			}
			s.awaitReady("h1")
			s.stop("h1")
			s.start("h1")
			s.awaitReady("h1")
			_, _, err := finish()
			s.must(err)
		})
	}
}

// The receiving host loses power while it renews its key, saves its state and receives files.
func TestAHostSurvivesPowerCuts(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	d := s.onDrive("h1", 256<<20)
	s.start("c0", "h0")
	s.awaitReady("c0", "h0")
	c := s.connect("ads")
	text := make([]byte, 300<<10)
	outcomes := map[string]int{}
	for end, round := time.Now().Add(seconds()), 0; time.Now().Before(end); round++ {
		s.start("h1")
		s.awaitReady("h1")
		_, _ = rand.Read(text)
		cf := s.register(c, fmt.Sprint("file", round))
		file := filepath.Join(d.home, "file")
		before, _ := os.ReadFile(file)
		recv := exec.Command(cluster.Binary(), "recv", file, "--agent", s.socket("h1"))
		recv.Env = []string{"SHUFFLEFAIR_TICKET=" + cf.Ticket}
		renew := exec.Command(cluster.Binary(), "certs", "renew", "--config", s.config("h1"))
		s.must(recv.Start())
		s.must(renew.Start())
		from := c.OnHost(s.socket("h0"))
		w, err := from.Send(s.within(time.Minute), cf.Ticket, client.Flow{}, "h1")
		s.must(err)
		sent := make(chan error, 1)
		go func() { _, _ = w.Write(text); sent <- w.Close() }()
		confirmed := false
		select {
		case err := <-sent:
			s.must(err)
			confirmed = true
		case <-time.After(mathrand.N(120 * time.Millisecond)):
		}
		d.set(off)
		for _, cmd := range []*exec.Cmd{recv, renew} {
			_ = cmd.Process.Kill()
			_ = cmd.Wait()
		}
		s.powerCut("h1")
		if !confirmed {
			w.Abort("power")
			confirmed = <-sent == nil
		}
		_ = from.Close()
		_, _ = c.Cancel(s.within(time.Minute), cf.ID, "done")
		after, _ := os.ReadFile(file)
		whole := bytes.Equal(after, text)
		outcomes[fmt.Sprintf("confirmed=%v whole=%v", confirmed, whole)]++
		if !whole && (confirmed || !bytes.Equal(after, before)) {
			t.Errorf("round %d: confirmed=%v, and the file has %d bytes that are not those sent", round, confirmed, len(after))
		}
	}
	t.Log(outcomes)
}

func TestAnAgentStartsWithTornFiles(t *testing.T) {
	s := newSite(t, 1, 2)
	s.start("c0", "h0", "h1")
	s.awaitReady("c0", "h0", "h1")
	c := s.connect("ads")
	for name, tear := range map[string]func([]byte) []byte{
		"empty": func([]byte) []byte { return nil },
		"half":  func(b []byte) []byte { return b[:len(b)/2] },
		"zeros": func(b []byte) []byte { return make([]byte, len(b)) },
	} {
		s.must(s.transfer(s.within(10*time.Second), c, s.register(c, name), "text"))
		s.stop("h1")
		for _, file := range []string{"data/agent.json", "data/acks", "agent.sock.tunnel-api"} {
			path := filepath.Join(s.home("h1"), file)
			was, _ := os.ReadFile(path)
			s.must(os.WriteFile(path, tear(was), 0o600))
		}
		s.start("h1")
		s.awaitReady("h1")
	}
}

func TestRecvOnAFailingDiskFailsTheSender(t *testing.T) {
	s := newSite(t, 1, 2)
	d := s.onDrive("h9", 64<<20)
	s.start("c0", "h0", "h1")
	s.awaitReady("c0", "h0", "h1")
	c := s.connect("ads")
	text, file := bytes.Repeat([]byte("payload!"), 1<<18), filepath.Join(d.home, "file")
	for round := range 10 {
		refused := false // only one write is
		d.with(func() {
			d.reject = func(data []byte) bool {
				strikes := !refused && bytes.Contains(data, text[:64])
				refused = refused || strikes
				return strikes
			}
		})
		cf := s.register(c, fmt.Sprint("file", round))
		recv := exec.Command(cluster.Binary(), "recv", file, "--agent", s.socket("h1"))
		recv.Env = []string{"SHUFFLEFAIR_TICKET=" + cf.Ticket}
		s.must(recv.Start())
		w, err := c.OnHost(s.socket("h0")).Send(s.within(10*time.Second), cf.Ticket, client.Flow{}, "h1")
		s.must(err)
		_, _ = w.Write(text)
		sent, received := w.Close(), recv.Wait()
		if _, err := os.Stat(file); sent == nil || received == nil || err == nil {
			t.Errorf("the sender: %v; recv: %v; the file: %v", sent, received, err)
		}
	}
}
