package handshake

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A DialFunc makes one attempt at a connection.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dial opens a TCP connection. Unless its dials are hedged, only the kernel repeats the SYN.
func Dial(ctx context.Context, running *sync.WaitGroup, dial DialFunc, address string, hedged bool) (net.Conn, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var waited time.Duration // not counting the waits for a processor
	conn, err := Hedge(ctx, running, func(ctx context.Context) (net.Conn, error) {
		return dial(ctx, "tcp", address)
	}, func() (wait time.Duration, another bool) {
		wait = min(waited+redialAfter, connectTimeout-waited)
		waited += wait
		if wait == 0 {
			giveUp(context.DeadlineExceeded)
		}
		return wait, wait > 0 && hedged
	})
	if err != nil {
		return nil, fmt.Errorf("dialling %s: %w", address, cmp.Or(context.Cause(ctx), err))
	}
	return conn, nil
}

// Hedge makes hedged attempts: it returns the outcome of whichever ends first, and cancels the others. It calls plan at
// the start and after each wait, to learn how long to wait next and whether to add an attempt. The first attempt is
// always made. A wait ends only once the attempts have had a processor, since more work is no help where those are short.
func Hedge[C io.Closer](
	ctx context.Context,
	running *sync.WaitGroup,
	attempt func(context.Context) (C, error),
	plan func() (wait time.Duration, another bool),
) (C, error) {
	type outcome struct {
		conn C
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make(chan outcome)
	var ended atomic.Bool
	try := func() {
		conn, err := attempt(ctx)
		ended.Store(true)
		select {
		case first <- outcome{conn, err}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}
	for round := 0; ; round++ {
		var overdue <-chan time.Time
		if !ended.Load() {
			wait, another := plan()
			if another || round == 0 {
				running.Go(try)
			}
			overdue = time.After(wait)
		}
		select {
		case o := <-first:
			return o.conn, o.err
		case <-ctx.Done():
			return *new(C), ctx.Err()
		case <-overdue:
			clock.LetOthersRun(ended.Load)
		}
	}
}
