package deaths

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// An interpreter that fails closes its sockets itself, and exits a moment later. A program that goes on soon waits for something.
// See journal/bugs/clients/crashed-python-server-completes.md.

// exitPatience is how long after its close a program's failure still counts against the stream.
const exitPatience = 2 * time.Second

// runtimePatience takes its place for a program with threads, such as Go's. That sleeps on its way out, so each close pays all of it.
const runtimePatience = 20 * time.Millisecond

// A Fate is what has become of a program since it closed a socket.
type Fate uint8

// The fates.
const (
	WentOn Fate = iota // or it is not watched
	Undecided
	Failed
)

// LookPeriod is the pause before a fate that is Undecided is worth asking for again.
const LookPeriod = time.Millisecond

// FateAfterClose is Undecided for exitPatience at most. It follows a runtime that sleeps on its way out only with anyRuntime.
func FateAfterClose(namespace uint64, local, peer netip.AddrPort, anyRuntime bool) Fate {
	var closed bpfClosing
	w, err := watching()
	if err != nil || w.Closed.Lookup(nameOf(namespace, local, peer), &closed) != nil || closed.Thread == 0 || !closed.RunsStraightOut && !anyRuntime {
		return WentOn
	}
	patience := runtimePatience
	if closed.RunsStraightOut {
		patience = exitPatience
	}
	runs := clock.Now()-time.Duration(closed.At) < patience && (!closed.RunsStraightOut || isRunning(closed.Thread)) // A failure is noted before that ends.
	var failedAt uint64
	switch {
	case w.Failed.Lookup(closed.Thread, &failedAt) == nil && failedAt-closed.At < uint64(patience):
		return Failed
	case runs:
		return Undecided
	}
	return WentOn
}

func isRunning(process uint32) bool {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", process))
	state := stat[bytes.LastIndexByte(stat, ')')+1:]
	return bytes.HasPrefix(state, []byte(" R")) || bytes.HasPrefix(state, []byte(" D"))
}
