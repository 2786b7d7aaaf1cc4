package sock

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestDamagedRingIsAnErrorAndNoCrash(t *testing.T) {
	eachKind(t, func(t *testing.T, client, agent *Conn) {
		hostile, shared := client.raw.(*ringSocket)
		if !shared {
			return
		}
		hostile.out.writer.position.Store(ringSize + 1)
		if _, err := agent.Next(1); !errors.Is(err, errBadRing) {
			t.Errorf("reading gave %v", err)
		}
		hostile.in.reader.position.Store(1)
		agent.Queue([]byte("hello"), nil)
		agent.Flush()
		if agent.Wait(); !errors.Is(agent.err, errBadRing) {
			t.Errorf("writing gave %v", agent.err)
		}
	})
}

func TestPositionsWrap(t *testing.T) {
	eachKind(t, func(t *testing.T, client, agent *Conn) {
		if from, shared := client.raw.(*ringSocket); shared {
			const late = 1<<32 - 3
			from.out.position, agent.raw.(*ringSocket).in.position = late, late
			from.out.writer.position.Store(late)
			from.out.reader.position.Store(late)
		}
		client.Queue([]byte("across the end"), nil)
		client.Flush()
		if got := must(agent.Next(14)); string(got) != "across the end" {
			t.Errorf("got %q", got)
		}
	})
}

func TestSharedMemoryCannotBeShrunk(t *testing.T) {
	fd := must(newSharedMemory())
	defer unix.Close(fd)
	if unix.Ftruncate(fd, 0) == nil {
		t.Error("it was")
	}
}
