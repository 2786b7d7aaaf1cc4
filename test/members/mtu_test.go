//go:build linux

package members

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// A blackHole stands before the members' ports. Once it has a victim, a connection that the victim has dialled stalls
// for good at its first write of over limit bytes, as TCP does on a path that drops large packets and says nothing.
type blackHole struct {
	victim atomic.Int64 // a process ID
	limit  int
}

func (b *blackHole) stand(s *site, address, behind string) {
	l, err := net.Listen("tcp", address)
	s.must(err)
	s.Cleanup(func() { _ = l.Close() })
	go func() {
		for {
			from, err := l.Accept()
			if err != nil {
				return
			}
			go b.carry(from, behind)
		}
	}()
}

func (b *blackHole) carry(from net.Conn, address string) {
	defer from.Close()
	to, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer to.Close()
	go func() {
		_, _ = io.Copy(from, to)
		_ = from.Close()
	}()
	stricken := sync.OnceValue(func() bool { return dialled(b.victim.Load(), from) })
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if b.victim.Load() != 0 && n > b.limit && stricken() {
			_, _ = io.Copy(io.Discard, from)
			return
		}
		if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
			return
		}
	}
}

// dialled reports whether a process holds the far end of a connection.
func dialled(pid int64, conn net.Conn) bool {
	near, far := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	name := func(a *net.TCPAddr) string {
		ip := a.IP.To4()
		return fmt.Sprintf("%02X%02X%02X%02X:%04X", ip[3], ip[2], ip[1], ip[0], a.Port)
	}
	table, _ := os.ReadFile("/proc/net/tcp")
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for line := range strings.Lines(string(table)) {
		if f := strings.Fields(line); len(f) > 9 && f[1] == name(far) && f[2] == name(near) {
			return slices.ContainsFunc(files, func(file string) bool {
				target, _ := os.Readlink(file)
				return target == "socket:["+f[9]+"]"
			})
		}
	}
	return false
}

// Only the leader is at fault. The other two hear each other, and clients reach all three.
func TestALeaderThatCannotReplicateGivesWay(t *testing.T) {
	for name, limit := range map[string]int{"control, in which it loses every packet": 0, "it loses large packets": 1400} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 3, 0)
			hole := &blackHole{limit: limit}
			for _, name := range s.members {
				hole.stand(s, s.address(name, raftPort), s.address(name, raftPort+100))
				s.startWith(name, "--listen-raft", s.address(name, raftPort+100))
			}
			leader := s.awaitHealth(3)
			c := s.connect("ads")
			cf := s.register(c, "before")
			hole.victim.Store(int64(s.running[leader].Process.Pid))

			var flows []client.FlowID
			for i := range client.FlowID(1500) {
				flows = append(flows, 2*i)
			}
			began := time.Now()
			if _, err := c.Seal(s.within(15*time.Second), cf.ID, client.Flows(flows...)); err != nil {
				t.Errorf("a seal of 1,500 flows: %v", err)
			}
			if _, err := c.Register(s.within(15*time.Second), client.Registration{Name: "after"}); err != nil {
				follower := s.members[(slices.Index(s.members, leader)+1)%3]
				t.Errorf("a registration: %v; the log of %s ends:\n%s", err, follower, lastLine(s.log(follower), "leader"))
			}
			t.Logf("%s led at the fault, %v ago", leader, time.Since(began).Round(time.Millisecond))
		})
	}
}

func lastLine(text, with string) (last string) {
	for line := range strings.Lines(text) {
		if strings.Contains(line, with) {
			last = line
		}
	}
	return last
}
