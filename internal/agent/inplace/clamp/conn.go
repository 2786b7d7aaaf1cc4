package clamp

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/cursor"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// ErrNoSocket says that the host has no socket with a connection's addresses.
var ErrNoSocket = errors.New("no such connection")

// ErrHandshaking is ErrNoSocket for a connection that its server cannot have accepted yet.
var ErrHandshaking = fmt.Errorf("%w yet", ErrNoSocket)

// stride is that of intercept.h.
const stride = 12289

// A slot that the kernel has taken is ready when its handshake ends, or after this long if that never does.
const handshakeTime = time.Second

// searchedInterfaces bounds the search for a socket. A host's own interfaces come before those of its containers.
const searchedInterfaces = 16

// A Conn is a connection that the kernel watches.
type Conn struct {
	Tuple
	Number uint32 // Wait tells of the connection by this.
	Pod    *Pod   // It is nil for the host's own sockets.

	kernel *Kernel
	slot   *bpfSlot
}

// Find returns the connection in a slot that the kernel or an earlier process has taken. It returns each one once.
func (k *Kernel) Find(number uint32) *Conn {
	s := &k.slots[number]
	if k.known[number] || !takeOver(s) || s.Tuple == (bpfTuple{}) {
		return nil
	}
	if atomic.LoadUint32(&s.Mss) == 0 && clock.Now() < time.Duration(s.Lanes.FloorPaidAt[0])+handshakeTime {
		return nil
	}
	k.known[number] = true
	s.Lanes.Terms, s.Lanes.Spent, s.Lanes.Returned = [2]bpfTerms{}, [lane.Stages]uint32{}, 0 // Those were an earlier agent's,
	s.Lanes.FloorFrom, s.Lanes.PeersMode, s.Lanes.LetGo = 0, 0, 0                            // and so were these.
	c := &Conn{Tuple: s.Tuple.parse(), Number: number, Pod: k.pods.withCookie(s.Namespace), kernel: k, slot: s}
	if c.IsOutOfSight() {
		c.Abandon()
	}
	return c
}

// FindAll is Find for every slot. Slots are taken in turn, so after the first call it looks only at those whose turn has come
// lately. Each is looked at in two calls, since a turn is drawn before its slot is taken, and then until it is free or known.
func (k *Kernel) FindAll() (conns []*Conn) {
	all, latest := uint32(len(k.slots)), atomic.LoadUint32(&k.agent.NextSlot)
	turns := min(latest-k.search.from, all)
	if !k.search.hasBegun {
		turns, k.search.latest = all, latest-all
	}
	again := latest - k.search.latest // So many of the last turns need another look.
	for age := turns; age > 0; age-- {
		number := k.slotOfTurn(latest - age)
		if c := k.Find(number); c != nil {
			conns = append(conns, c)
		} else if !k.known[number] && atomic.LoadUint32(&k.slots[number].Taken) != 0 {
			again = max(again, age)
		}
	}
	k.search = slotSearch{hasBegun: true, from: latest - again, latest: latest}
	return conns
}

// A slotSearch is where FindAll goes on. It counts turns, as next_slot of state.h does.
type slotSearch struct {
	hasBegun     bool
	from, latest uint32
}

func (k *Kernel) slotOfTurn(turn uint32) uint32 { return turn * stride % uint32(len(k.slots)) }

// Adopt starts to watch a connected socket, unless the kernel holds it already. An earlier Conn with the same addresses
// must be Gone. If the connection cannot be held, the error is or wraps an Obstacle, and nothing has touched it.
func (k *Kernel) Adopt(t Tuple) (*Conn, error) {
	if held := k.findByTuple(t); held != nil {
		return held, nil
	}
	number, err := k.takeSlot()
	if err != nil {
		return nil, err
	}
	c := &Conn{Tuple: t, Number: number, Pod: k.PodAt(t.Local.Addr()), kernel: k, slot: &k.slots[number]}
	c.slot.Namespace = k.namespace
	if c.Pod != nil {
		c.slot.Namespace = c.Pod.cookie
	}
	c.slot.Tuple = t.key()
	_, err = c.search()
	if err == nil {
		err = c.Obstacle()
	}
	if err == nil {
		err = put(k.loaded.Maps["slot_numbers"], t.key(), &number)
	}
	if err == nil { // Packets may have passed, or the connection may have ended, before the kernel knew the slot.
		_, err = c.inspect()
	}
	if err != nil {
		c.Free()
		if guarded := k.findByTuple(t); guarded != nil { // The kernel has been quicker.
			return guarded, nil
		}
		return nil, err
	}
	return c, nil
}

func (k *Kernel) findByTuple(t Tuple) *Conn {
	if number, found := lookUp[bpfTuple, uint32](k.loaded.Maps["slot_numbers"], t.key()); found {
		return k.Find(number)
	}
	return nil
}

// takeSlot goes round the table, so that no packet still has the slot's last connection in hand.
func (k *Kernel) takeSlot() (number uint32, err error) {
	for range k.slots {
		number = k.slotOfTurn(atomic.AddUint32(&k.agent.NextSlot, 1))
		s := &k.slots[number]
		if atomic.CompareAndSwapUint32(&s.Taken, 0, 1) {
			k.known[number] = true
			s.Mss, s.ReceiveWindow = 0, bpfReceiveWindowWINDOW_OPEN
			clear(s.Milestones[:])
			atomic.StoreUint32(&s.Events, 0)
			s.Bypassed = 0
			atomic.StoreUint32(&s.Mode, uint32(Watched))
			return number, nil
		}
	}
	return 0, NoSlot
}

// Free stops watching the connection.
func (c *Conn) Free() {
	numbers := c.kernel.loaded.Maps["slot_numbers"]
	if number, found := lookUp[bpfTuple, uint32](numbers, c.key()); found && number == c.Number {
		remove(numbers, c.key())
	}
	c.kernel.known[c.Number] = false
	atomic.AddUint32(&c.slot.Generation, 1)
	c.slot.Tuple = bpfTuple{}
	atomic.StoreUint32(&c.slot.Taken, 0)
}

// candidates are the interfaces to which a socket may be bound: the attached ones, and then the host's others.
func (k *Kernel) candidates(pod *Pod) (devices []net.Interface) {
	if pod != nil {
		return pod.network().devices
	}
	for _, d := range k.devices {
		devices = append(devices, d.now())
	}
	all := *k.all.Load()
	return append(devices, all[:min(len(all), searchedInterfaces)]...)
}

// search is the first inspect.
func (c *Conn) search() (info bpfSocketInfo, err error) {
	err = ErrNoSocket
	for _, device := range c.kernel.candidates(c.Pod) {
		atomic.StoreUint32(&c.slot.Interface, uint32(device.Index))
		info, err = c.inspect()
		if err == nil || errors.Is(err, ErrHandshaking) {
			break
		}
	}
	return info, err
}

func (c *Conn) inspect() (info bpfSocketInfo, err error) {
	if Events(atomic.LoadUint32(&c.slot.Events)).Has(Gone) { // Its addresses may be another connection's by now.
		return info, fmt.Errorf("%w from %v", ErrNoSocket, c.Tuple)
	}
	info.Tuple = c.key()
	raw := unsafe.Slice((*byte)(unsafe.Pointer(&info)), unsafe.Sizeof(info)) // Encoding it would take as long as the call.
	packet := append(make([]byte, ethernetHeader, ethernetHeader+len(raw)), raw...)
	err = c.run("inspect", packet, c.Number)
	copy(raw, packet[ethernetHeader:])
	if info.BbrMisled != 0 {
		c.kernel.misledIn.Store(c.Pod, nil)
		clock.Wake(c.kernel.misled)
	}
	if err == nil && info.Handshaking != 0 {
		err = ErrHandshaking
	}
	if err == nil && info.Found == 0 {
		err = fmt.Errorf("%w from %v", ErrNoSocket, c.Tuple)
	}
	return info, err
}

// run runs a program that looks for the socket. One that is bound to an interface is found only by a packet from there.
func (c *Conn) run(program string, packet []byte, mark uint32) error {
	return c.Pod.Enter(func() error {
		err := run(c.kernel.loaded.Programs[program], packet, mark, int(atomic.LoadUint32(&c.slot.Interface)))
		if errors.Is(err, unix.ENODEV) {
			err = run(c.kernel.loaded.Programs[program], packet, mark, 0)
		}
		return err
	})
}

// Abandon takes the connection for closed, as when its pod has gone.
func (c *Conn) Abandon() { atomic.OrUint32(&c.slot.Events, uint32(Gone|Abandoned)) }

// Refresh looks at the socket itself. Otherwise State is as old as the connection's last packet.
//
// The kernel can skip a tracepoint's program. So a socket that has vanished after the ACK of its FIN, or after a reset, counts as Gone, though
// none has said so. See journal/bugs/in-place/a-close-was-not-traced.md.
func (c *Conn) Refresh() {
	if Events(atomic.LoadUint32(&c.slot.Events)).Has(Gone) {
		return
	}
	_, err := c.inspect() // After any other error the state is merely old.
	if s := c.State(); errors.Is(err, ErrNoSocket) && (s.isFinAcked() || s.Has(resetCame)) && !c.IsOutOfSight() {
		atomic.OrUint32(&c.slot.Events, uint32(Gone))
	}
}

func (s State) isFinAcked() bool { return s.Has(FinSent) && s.Acked == s.Sent }

// Expected returns the first byte that the socket lacks. Unlike State's Received, it never lies beyond a gap.
func (c *Conn) Expected() (next Seq, found bool) {
	info, err := c.inspect()
	return Seq(info.RcvNxt), err == nil
}

// WasAccepted reports whether the socket is known to have come from a listener.
func (c *Conn) WasAccepted() bool {
	info, err := c.inspect()
	return err == nil && info.Accepted != 0
}

// A State is how far a connection has come. Written and Received leave out the FIN, which Sent and Acked count.
type State struct {
	Events
	Written, Sent, Acked Seq
	Edge                 Seq // The peer has room up to here.
	Received, Read       Seq
	// These are about how many bytes Acked and Received stand for. They tell how often those have wrapped around.
	AckedTotal, ReceivedTotal int64
}

// State costs no system call.
func (c *Conn) State() State {
	events := Events(atomic.LoadUint32(&c.slot.Events)) // The kernel sets an event after the numbers that go with it.
	ackAndEdge := atomic.LoadUint64(&c.slot.AckAndEdge)
	s := State{
		Events:   events,
		Written:  Seq(atomic.LoadUint32(&c.slot.Written)),
		Sent:     Seq(atomic.LoadUint32(&c.slot.Sent)),
		Acked:    Seq(ackAndEdge),
		Edge:     Seq(ackAndEdge >> 32),
		Received: Seq(atomic.LoadUint32(&c.slot.PeerSeq)),
		Read:     Seq(atomic.LoadUint32(&c.slot.Read)),

		AckedTotal:    atomic.LoadInt64(&c.slot.AckedTotal),
		ReceivedTotal: atomic.LoadInt64(&c.slot.ReceivedTotal),
	}
	if events.Has(FinSeen) {
		s.Received--
	}
	return s
}

// LetsSend reports whether the limit lets TCP send at once.
func (c *Conn) LetsSend(s State) bool {
	l := c.Lane(coflow.Egress)
	next := min(int(l.Segment), l.Ready.Since(s.Sent))
	return next > 0 && l.Limits[lane.Send].Since(s.Sent) >= next
}

// User owned the socket when its slot was taken.
func (c *Conn) User() uint32 { return c.slot.User }

// Namespace is the cookie of the socket's network namespace.
func (c *Conn) Namespace() uint64 { return c.slot.Namespace }

// Cgroup is the ID of the cgroup in which such a connection was opened, or 0.
func (c *Conn) Cgroup() uint64 { return c.slot.Cgroup }

// Intercept has an adopted connection pass for one that the kernel has Intercepted, also with the next agent.
func (c *Conn) Intercept(user uint32) {
	c.slot.User, c.slot.Cgroup, c.slot.First = user, 0, [2]uint32{}
	// Programs that have since been removed may have held it, and their agent billed it.
	passed, _ := c.Passed()
	c.kernel.cursors[c.Number].now = entry[cursor.Places]{passed, atomic.LoadUint32(&c.slot.Generation)}
	atomic.OrUint32(&c.slot.Events, uint32(Intercepted))
}

// IsHeld reports whether the kernel has held a segment back since TCP was last told of its window.
func (c *Conn) IsHeld() bool { return bpfHeld(atomic.LoadUint32(&c.slot.Held))&bpfHeldHELD_BYTES != 0 }

// AwaitPeer makes AwaitsPeer true until the peer's TCP next sends a segment.
func (c *Conn) AwaitPeer() { atomic.OrUint32(&c.slot.Held, uint32(bpfHeldHELD_UNHEARD)) }

// AwaitsPeer follows AwaitPeer.
func (c *Conn) AwaitsPeer() bool {
	return bpfHeld(atomic.LoadUint32(&c.slot.Held))&bpfHeldHELD_UNHEARD != 0
}

// AwaitsPrompt reports whether the kernel has held a segment back where it could not ask for credit.
func (c *Conn) AwaitsPrompt() bool {
	return bpfHeld(atomic.LoadUint32(&c.slot.Held))&bpfHeldHELD_UNSEEN != 0
}

// OwesAck reports whether the peer lacks an ACK. Either the segment that had it was held back, or the last one had a
// lowered window that no longer applies.
func (c *Conn) OwesAck() bool {
	held := bpfHeld(atomic.LoadUint32(&c.slot.Held))
	return held&bpfHeldHELD_ACK != 0 || held&bpfHeldHELD_ROOM != 0 && !c.limitsReceiving()
}

// limitsReceiving is that of window.h, for an agent that is not absent.
func (c *Conn) limitsReceiving() bool {
	l := &c.slot.Lanes
	atFloor := atomic.LoadUint64(&l.FloorFrom) != 0 || clock.Now() < time.Duration(atomic.LoadUint64(&l.AloneUntil))
	return Mode(atomic.LoadUint32(&c.slot.Mode)) == BothWays || atFloor && !c.InBand()
}

// SetMode takes effect with the next ACK.
func (c *Conn) SetMode(m Mode) { atomic.StoreUint32(&c.slot.Mode, uint32(m)) }

// A Progress is one of the numbers in a State.
type Progress bpfProgress

// These can be awaited.
const (
	Sent  = Progress(bpfProgressSENT)
	Acked = Progress(bpfProgressACKED)
	Read  = Progress(bpfProgressREAD)
)

// Await has Wait return once the connection has come so far. The caller must then look whether it has already.
func (c *Conn) Await(p Progress, upTo Seq) {
	atomic.StoreUint32(&c.slot.Milestones[p].Seq, uint32(upTo))
	atomic.StoreUint32(&c.slot.Milestones[p].IsSet, 1)
}

// WindowReopened reports whether the peer may still take the socket's receive window for zero.
func (c *Conn) WindowReopened() bool { return c.slot.ReceiveWindow == bpfReceiveWindowWINDOW_REOPENED }
