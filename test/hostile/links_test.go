//go:build linux

package hostile

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// X1. Bob opens one flow just below the largest offset, and writes 16 bytes. Ann's flow between the same hosts must go on.
func TestOneFlowAtAHugeOffsetStopsNobodyElse(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "X1", Symptom: "ann's flow (stood still|failed)"}) {
		return
	}
	for name, offset := range map[string]uint64{"control": 1 << 40, "attack": 1<<60 - 1} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 2, 100*coflow.Mbps)
			hers, ticket := s.pour(0, 1), s.register("bob").Ticket
			attack := local{op: opSend, stream: 1, offset: offset, ticket: ticket, peer: "h1"}.appendTo(nil)
			attack = local{op: opData, stream: 1, offset: offset, payload: make([]byte, 16)}.appendTo(attack)
			_, err := s.toAgent(0).Write(attack)
			check(t, err)
			time.Sleep(500 * time.Millisecond)

			span := 5 * time.Second
			if *long {
				span = 70 * time.Second
			}
			moved, stall := hers.watch(span)
			broken := strings.Count(s.logOf(s.Layout.Host("h1")), "broke a link that carried a bad frame")
			t.Logf("bob wrote %d bytes; in the next %v ann received %d bytes; h1 logged %d broken links", len(attack), span, moved, broken)
			if err := hers.failure.Load(); err != nil {
				t.Errorf("ann's flow failed: %v", *err)
			}
			if stall >= time.Second || broken > 0 {
				t.Errorf("ann's flow stood still for %v, and the link broke %d times", stall.Round(time.Millisecond), broken)
			}
		})
	}
}

// X7. Bob alone fills h2's pool of flows that wait for a reader. Ann then starts the senders of a coflow of 500 flows a
// moment before its readers.
func TestOneTenantsWaitingFlowsAbortNoOthers(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "X7", Symptom: "flows failed", Sometimes: true}) {
		return
	}
	for name, each := range map[string]int{"control": 10, "attack": 1000} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 4, 1000*coflow.Mbps)
			for _, from := range []int{0, 1} {
				conn := s.toAgent(from)
				for c := range 100 {
					var opens []byte
					ticket := s.register("bob").Ticket
					for flow := range each {
						opens = local{op: opSend, stream: uint64(1 + c*each + flow), flow: uint64(flow), ticket: ticket, peer: "h2"}.appendTo(opens)
					}
					_, err := conn.Write(opens)
					check(t, err)
				}
			}
			time.Sleep(5 * time.Second)

			const width = 500
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			ticket, sender, receiver := s.register("ann").Ticket, s.Client("ann", 3), s.Client("ann", 2)
			ends := make(chan error, width)
			for flow := range uint64(width) {
				w, err := sender.Send(ctx, ticket, client.Flow{ID: flow}, "h2")
				check(t, err)
				go func() {
					_, _ = w.Write([]byte("part"))
					ends <- w.Close()
				}()
			}
			time.Sleep(2 * time.Second)
			for flow := range uint64(width) {
				if r, err := receiver.Receive(ctx, ticket, client.Flow{ID: flow}); err == nil {
					go func() { _, _ = r.WriteTo(new(torrent)) }()
				}
			}
			failed, last := 0, error(nil)
			for range width {
				if err := <-ends; err != nil {
					failed, last = failed+1, err
				}
			}
			if failed > 0 {
				t.Error(fmt.Errorf("%d of ann's %d flows failed, the last with: %w", failed, width, last))
			}
		})
	}
}
