package tunnel

import (
	"math"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The agent reads a program's socket only as its flow has room, so the window can stay shut for as long as a coflow waits.
// TCP probes it at intervals that double. Once they have reached two minutes, the next probe aborts a socket that its
// program has closed, with all that is unsent.
//
// So the agent's socket takes in all that a closed one holds, which only moves it within the kernel. Any other is let
// on a little now and then. That resets its intervals, so that it outlives its close until the agent's next look.
// Both draw on the tenant's intake.
const (
	windowLookPeriod = 2 * time.Second
	maxShut          = 2 * time.Minute
	// leastOpening is two segments of the loopback interface. TCP keeps a window shut that would not hold one.
	leastOpening = 128 << 10
	maxDoublings = 3 // of an opening that has had no effect
)

// A windowWatch keeps the kernel from aborting a program's socket. It ends with the agent's.
type windowWatch struct {
	*socket
	raw      syscall.RawConn
	intake   *intake
	natural  int // what the socket held when it was first enlarged
	extra    int // what it may hold beyond that, which the intake counts
	received uint64
	movedAt  time.Time // when received was last seen to grow
	tries    int       // to open the window since then
}

func (s *socket) watchWindow(raw syscall.RawConn, in *intake) {
	time.AfterFunc(windowLookPeriod, (&windowWatch{socket: s, raw: raw, intake: in, movedAt: time.Now()}).lookAgain)
}

func (w *windowWatch) lookAgain() {
	if w.look(time.Now()) {
		time.AfterFunc(windowLookPeriod, w.lookAgain)
	}
}

// look returns false once nothing more can arrive, and the intake counts nothing of the socket's.
func (w *windowWatch) look(now time.Time) bool {
	own, err := stateOf(w.conn)
	waiting := bytesWaiting(w.raw) // It is 0 once the agent has closed the socket.
	if w.extra > 0 {
		w.count(waiting, math.MaxInt64)
	}
	if err != nil || own.reset {
		return w.extra > 0
	}
	if own.received != w.received || waiting == 0 {
		w.received, w.movedAt, w.tries = own.received, now, 0
		return true
	}
	program, err := w.program()
	if err == nil && program.Unacked == 0 {
		w.movedAt = now
		return true
	}
	if w.extra == 0 {
		w.natural = waiting
	}
	room := waiting + max(leastOpening, waiting/8)<<min(w.tries, maxDoublings)
	all := room + int(program.Unacked)
	closed, due := err == nil && program.Inode == 0, now.Sub(w.movedAt) >= maxShut
	switch {
	case closed && w.count(all, easyIntake):
		w.openWindow(all, w.tries > 0)
	case closed && due && w.tries > maxDoublings && w.count(all, maxIntake): // Only force can enlarge the socket.
		w.openWindow(all, true)
	case due && w.count(room, maxIntake):
		w.openWindow(room, false)
	}
	return true
}

// count has the intake count the socket as holding n bytes, unless it would then exceed the limit.
func (w *windowWatch) count(n int, limit int64) bool {
	extra := max(n-w.natural, 0)
	if !w.intake.add(int64(extra-w.extra), limit) {
		return false
	}
	w.extra = extra
	return true
}

// openWindow lets the socket hold about n bytes, and tells the program's kernel. With force, that may exceed what
// tcp_rmem allows, if the agent has CAP_NET_ADMIN.
func (w *windowWatch) openWindow(n int, force bool) {
	w.tries++
	makeRoom(w.raw, n)
	w.peeking.Lock()
	defer w.peeking.Unlock()
	w.raw.Control(func(fd uintptr) {
		if size, err := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF); force && err == nil && size < 2*n {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, n) // The kernel doubles it.
		}
		if _, err := peek(fd); err != nil && err != unix.EAGAIN { // Only a read makes TCP announce a window.
			w.peeked = os.NewSyscallError("read", err)
		}
	})
}
