//go:build linux

package members

import (
	bin "encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
)

// A blackHole stands before the members' ports. Once it has a victim, a connection that the victim has dialled stalls
// for good at its first write of over limit bytes, as TCP does on a path that drops large packets and says nothing.
type blackHole struct {
	victim atomic.Int64 // a process ID
	limit  int
	struck atomic.Bool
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
			b.struck.Store(true)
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
	socket := fmt.Sprintf("socket:[%d]", farInode(conn))
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	return slices.ContainsFunc(files, func(file string) bool {
		target, _ := os.Readlink(file)
		return target == socket
	})
}

// farInode asks the kernel for the far end's socket, or returns 0. On a busy machine, reading /proc/net/tcp instead would hold
// up the healthy members' connections for longer than they wait.
func farInode(conn net.Conn) uint32 {
	near, far := conn.LocalAddr().(*net.TCPAddr), conn.RemoteAddr().(*net.TCPAddr)
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	request := make([]byte, 72) // struct nlmsghdr, and struct inet_diag_req_v2
	bin.NativeEndian.PutUint32(request, 72)
	bin.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	bin.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	copy(request[16:], []byte{unix.AF_INET, unix.IPPROTO_TCP})
	bin.BigEndian.PutUint16(request[24:], uint16(far.Port))
	bin.BigEndian.PutUint16(request[26:], uint16(near.Port))
	copy(request[28:], far.IP.To4())
	copy(request[44:], near.IP.To4())
	bin.NativeEndian.PutUint64(request[64:], math.MaxUint64) // no cookie
	if _, err := unix.Write(fd, request); err != nil {
		return 0
	}
	answer := make([]byte, 4096) // struct nlmsghdr, and struct inet_diag_msg
	if n, _ := unix.Read(fd, answer); n < 88 || bin.NativeEndian.Uint16(answer[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return bin.NativeEndian.Uint32(answer[84:])
}

// Only the leader is at fault. The other two hear each other, and clients reach all three.
func TestALeaderThatCannotReplicateGivesWay(t *testing.T) {
	for name, limit := range map[string]int{"control, in which it loses every packet": 0, "it loses large packets": 1400} {
		t.Run(name, func(t *testing.T) {
			for range 5 { // On a busy machine the victim may have stopped leading before the fault. Such a run shows nothing.
				if starveFollowers(t, limit) || t.Failed() {
					return
				}
			}
			t.Error("the fault struck no connection")
		})
	}
}

// starveFollowers loses the leader's packets above a size, and reports whether it sent any.
func starveFollowers(t *testing.T, limit int) (struck bool) {
	s := newSite(t, 3, 0)
	hole := &blackHole{limit: limit}
	for _, name := range s.members {
		hole.stand(s, s.address(name, raftPort), s.address(name, raftPort+100))
		s.startWith(name, "--listen-raft", s.address(name, raftPort+100))
	}
	leader := s.awaitHealth(3)
	c := s.connect("ads")
	cf := s.register(c, "before")
	hole.victim.Store(int64(s.Node(leader).PID()))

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
	return hole.struck.Load()
}

func lastLine(text, with string) (last string) {
	for line := range strings.Lines(text) {
		if strings.Contains(line, with) {
			last = line
		}
	}
	return last
}
