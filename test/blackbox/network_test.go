package blackbox

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

// A network carries every connection between nodes through a proxy, which can hold its bytes back, damage them or break it.
type network struct {
	dialler func(socket string) string // names the node that holds a socket
	corrupt atomic.Pointer[corruption]
	lag     atomic.Pointer[lag]
	damaged atomic.Int64 // bytes
	lagged  delayStats

	mu      sync.Mutex
	changed *sync.Cond
	cuts    map[*cut]bool
	links   map[net.Conn][2]string // the two nodes of each open connection
}

// A cut picks the bytes that do not get through. As over TCP, those bytes arrive late once the cut is mended.
type cut func(from, to string) bool

// A corruption changes one in so many of the bytes that cross a cut.
type corruption struct {
	cut
	every int
}

// A lag delays the bytes that cross a cut.
type lag struct {
	cut
	by time.Duration
}

// A delayStats sums the delays that bytes really had, since a sleep lasts longer than was asked.
type delayStats struct{ sum, count atomic.Int64 }

func (l *delayStats) roundTrip() time.Duration {
	return time.Duration(2 * l.sum.Load() / max(l.count.Load(), 1))
}

// A delayLine writes bytes late and in order. Its queue starts only once some bytes must be late, since queueing costs a copy.
type delayLine struct {
	to      net.Conn
	lagged  *delayStats
	pending chan func()
	empty   sync.WaitGroup
}

func (b *delayLine) write(p []byte, delay time.Duration) error {
	if delay == 0 && b.pending == nil {
		_, err := b.to.Write(p)
		return err
	}
	if b.pending == nil {
		b.pending = make(chan func(), 4096)
		b.empty.Go(func() {
			for deliver := range b.pending {
				deliver()
			}
		})
	}
	came := time.Now()
	p = bytes.Clone(p)
	b.pending <- func() {
		time.Sleep(delay - time.Since(came))
		if delay > 0 {
			b.lagged.sum.Add(int64(time.Since(came)))
			b.lagged.count.Add(1)
		}
		b.to.Write(p)
	}
	return nil
}

func (b *delayLine) close() {
	if b.pending != nil {
		close(b.pending)
		b.empty.Wait()
	}
	b.to.Close()
}

func newNetwork(dialler func(socket string) string) *network {
	n := &network{dialler: dialler, cuts: map[*cut]bool{}, links: map[net.Conn][2]string{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// forward passes connections to a node's advertised address on to the one that it has bound.
func (n *network) forward(t *testing.T, node, advertised, bound string) {
	l, err := net.Listen("tcp", advertised)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			near, err := l.Accept()
			if err != nil {
				return
			}
			go n.carry(near, node, bound)
		}
	}()
}

func (n *network) carry(near net.Conn, callee, bound string) {
	defer near.Close()
	far, err := net.Dial("tcp", bound)
	if err != nil {
		return
	}
	defer far.Close()
	caller := n.dialler(farSocket(near))
	n.change(func() { n.links[near] = [2]string{caller, callee} })
	defer n.change(func() { delete(n.links, near) })
	go n.copy(near, far, callee, caller)
	n.copy(far, near, caller, callee)
}

func (n *network) copy(dst, src net.Conn, from, to string) {
	out := &delayLine{to: dst, lagged: &n.lagged}
	defer out.close()
	buffer := make([]byte, 32<<10)
	for sound := 0; ; {
		got, err := src.Read(buffer)
		n.pass(from, to)
		if err != nil {
			return
		}
		if s := n.corrupt.Load(); s != nil && s.cut(from, to) {
			for sound += got; sound > s.every; sound -= s.every {
				buffer[max(0, got-(sound-s.every))] ^= 0x10
				n.damaged.Add(1)
			}
		}
		var delay time.Duration
		if l := n.lag.Load(); l != nil && l.cut(from, to) {
			delay = l.by
		}
		if out.write(buffer[:got], delay) != nil {
			return
		}
	}
}

// pass waits until no cut lies between two nodes.
func (n *network) pass(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.severed(from, to) {
		n.changed.Wait()
	}
}

func (n *network) severed(from, to string) bool {
	for c := range n.cuts {
		if (*c)(from, to) {
			return true
		}
	}
	return false
}

func (n *network) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
	n.changed.Broadcast()
}

func (n *network) sever(c cut) (mend func()) {
	n.change(func() { n.cuts[&c] = true })
	return func() { n.change(func() { delete(n.cuts, &c) }) }
}

func (n *network) damage(c cut, every int) (mend func()) {
	n.corrupt.Store(&corruption{c, every})
	return func() { n.corrupt.Store(nil) }
}

func (n *network) delay(c cut, roundTrip time.Duration) (mend func()) {
	n.lag.Store(&lag{c, roundTrip / 2})
	return func() { n.lag.Store(nil) }
}

// reset breaks the connections that cross c, and loses what was on its way.
func (n *network) reset(c cut) {
	n.change(func() {
		for conn, nodes := range n.links {
			if c(nodes[0], nodes[1]) {
				conn.Close()
			}
		}
	})
}

// between cuts both directions between a node and the others whose names begin with one of these letters.
func between(node, letters string) cut {
	among := func(other string) bool { return other != "" && strings.Contains(letters, other[:1]) }
	return func(from, to string) bool { return from == node && among(to) || to == node && among(from) }
}

// farSocket names the other end of a local connection as /proc/PID/fd does. Nodes learn each other's addresses from
// the cluster, so all dial the same proxy, and only the kernel can say which one has.
func farSocket(c net.Conn) string {
	fd, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return ""
	}
	defer syscall.Close(fd)
	// The layouts are in sock_diag(7). Reading /proc/net/tcp instead takes too long on a busy machine.
	const byFamily, inodeAt = 20, syscall.NLMSG_HDRLEN + 68
	far := c.RemoteAddr().(*net.TCPAddr)
	near := c.LocalAddr().(*net.TCPAddr)
	request, _ := binary.Append(nil, binary.NativeEndian, syscall.NlMsghdr{Len: 72, Type: byFamily, Flags: syscall.NLM_F_REQUEST})
	request, _ = binary.Append(request, binary.BigEndian, struct {
		family, protocol byte
		_                [6]byte
		farPort, port    uint16
		farIP            [4]byte
		_                [12]byte
		ip               [4]byte
		_                [16]byte
		noCookie         int64
	}{
		family: syscall.AF_INET, protocol: syscall.IPPROTO_TCP, noCookie: -1,
		farPort: uint16(far.Port), port: uint16(near.Port), farIP: [4]byte(far.IP.To4()), ip: [4]byte(near.IP.To4()),
	})
	if _, err := syscall.Write(fd, request); err != nil {
		return ""
	}
	answer := make([]byte, 1024)
	if _, err := syscall.Read(fd, answer); err != nil || binary.NativeEndian.Uint16(answer[4:]) != byFamily {
		return ""
	}
	return fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(answer[inodeAt:]))
}

// A census finds who holds a socket. All who ask during one search share the next. With a search for each connection, slow proxies
// made nodes dial again, which made the proxies slower, until no cluster started. See journal/bugs/tests/stages-under-stolen-time.md.
type census struct {
	processes func() map[string]int

	mu      sync.Mutex
	began   time.Time // the last search
	holders map[string]string
}

// holder names the process that has a socket open, or is empty.
func (c *census) holder(socket string) string {
	asked := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.holders[socket]; !known && !c.began.After(asked) {
		c.began, c.holders = time.Now(), map[string]string{}
		for name, pid := range c.processes() {
			process, err := procfs.NewProc(pid)
			if err != nil { // It has just ended.
				continue
			}
			targets, _ := process.FileDescriptorTargets()
			for _, target := range targets {
				c.holders[target] = name
			}
		}
		delete(c.holders, "") // Such a descriptor was closed meanwhile.
	}
	return c.holders[socket]
}

// A proxy that could not tell who dialled would let every cut pass unnoticed.
func TestProxiesKnowWhoDials(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	far, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	near, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	self := census{processes: func() map[string]int { return map[string]int{"self": os.Getpid()} }}
	if socket := farSocket(near); self.holder(socket) != "self" {
		t.Fatalf("the kernel names the socket %q, which this process does not hold", socket)
	}
}
