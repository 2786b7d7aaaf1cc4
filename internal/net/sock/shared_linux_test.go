package sock

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
)

func sharingPair(t testing.TB, s *SharedPool) (client, agent *Conn) {
	var ends [2]*net.UnixConn
	for i, fd := range must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)) {
		file := os.NewFile(uintptr(fd), "end")
		ends[i] = must(net.FileConn(file)).(*net.UnixConn)
		file.Close()
	}
	agent = must(AcceptLocal(ends[0], s))
	client = must(JoinLocal(ends[1], time.Minute))
	t.Cleanup(func() { client.Close(); agent.Close() })
	return client, agent
}

// pass sends n bytes that are all fill, and returns them as they arrive.
func pass(t *testing.T, from, to *Conn, fill byte, n int) *bufchain.Chain {
	var sent, got bufchain.Chain
	sent.AppendIn(from.Arena(), bytes.Repeat([]byte{fill}, n))
	from.Queue(nil, &sent)
	from.Flush()
	if err := to.NextChain(&got, n); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(got.Reset)
	return &got
}

func allAre(r *bufchain.Chain, fill byte) bool {
	p := make([]byte, r.Len())
	return bytes.Count(p[:r.Take(p)], []byte{fill}) == len(p)
}

func TestLentBytesSkipTheSocketAndOutliveIt(t *testing.T) {
	client, agent := sharingPair(t, new(SharedPool))
	up := pass(t, client, agent, 1, 1<<20)
	down := pass(t, agent, client, 2, 1<<20)
	for _, c := range []*Conn{client, agent} {
		if queued := c.Queued(); queued > 100 {
			t.Errorf("%d bytes went through the socket", queued)
		}
		c.Close()
	}
	if !allAre(up, 1) || !allAre(down, 2) {
		t.Error("the bytes changed")
	}
}

func TestWaitingPayloadsMakeOneBatch(t *testing.T) {
	client, agent := sharingPair(t, new(SharedPool))
	const payloads, size = 12, 8 << 10
	for range payloads {
		var payload bufchain.Chain
		payload.Append(make([]byte, size))
		client.Queue(nil, &payload)
	}
	client.Flush()
	client.Wait()
	var got bufchain.Chain
	var batches []int
	agent.BeforeRead = func() {
		batches = append(batches, got.Len()/size)
		if got.Len() > 0 {
			client.Close()
		}
	}
	for agent.NextChain(&got, size) == nil {
	}
	if !slices.Equal(batches, []int{0, payloads}) {
		t.Errorf("batches ended after %v payloads", batches)
	}
}

func TestASharedPoolBoundsClientsAndPagesAndLosesNoBytes(t *testing.T) {
	var s SharedPool
	var held []*bufchain.Chain
	for i := range maxSharing {
		client, agent := sharingPair(t, &s)
		held = append(held, pass(t, agent, client, byte(i), 2*maxResident/maxSharing*bufchain.MaxPiece))
	}
	if client, _ := sharingPair(t, &s); client.Arena() != nil || s.resident > maxResident {
		t.Errorf("%d clients share %d blocks", s.Clients(), s.resident)
	}
	for i, r := range held {
		if !allAre(r, byte(i)) {
			t.Errorf("client %d lost its bytes", i)
		}
	}
}

func TestClientCanNeitherShrinkNorPunchSharedMemory(t *testing.T) {
	client, agent := sharingPair(t, new(SharedPool))
	fd := must(unix.Dup(int(agent.raw.(*sealingSocket).file.Fd())))
	defer unix.Close(fd)
	if unix.Ftruncate(fd, 0) == nil {
		t.Error("it was shrunk")
	}
	pass(t, client, agent, 1, 1)
	if unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 1<<20) == nil {
		t.Error("it was punched")
	}
}

func TestClientThatBlocksTheSealIsNotHeard(t *testing.T) {
	client, agent := sharingPair(t, new(SharedPool))
	if err := seal(agent.raw.(*sealingSocket).file, unix.F_SEAL_SEAL); err != nil {
		t.Fatal(err)
	}
	client.Queue([]byte{1}, nil)
	client.Flush()
	if _, err := agent.Next(1); !errors.Is(err, unix.EPERM) {
		t.Errorf("reading gave %v", err)
	}
}

func FuzzParts(f *testing.F) {
	const size = 8192
	for _, part := range [][2]uint32{{0, size}, {inline, 3}, {bufchain.MaxPiece - 1, size}, {clientBlocks * bufchain.MaxPiece, size}, {0, 0}, {0, size + 1}} {
		f.Add(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, part[0]), part[1]))
	}
	f.Fuzz(func(t *testing.T, parts []byte) {
		client, agent := sharingPair(t, new(SharedPool))
		client.Queue(parts[:min(len(parts), 2*size)], nil)
		client.Finish()
		var got bufchain.Chain
		defer got.Reset()
		if err := agent.NextChain(&got, size); err == nil && got.Take(make([]byte, 2*size)) != size {
			t.Error("the payload has the wrong length")
		}
	})
}
