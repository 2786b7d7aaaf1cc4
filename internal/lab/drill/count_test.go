package drill

import (
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/wire"
)

func TestAFinalCountIsWhatWasDelivered(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	wantCount := func(t *testing.T, id client.ID, want int64) {
		cf, err := s.Admin.SealAndWait(t.Context(), id, client.FirstFlows(1))
		if check(t, err); cf.Service != want {
			t.Errorf("the coflow shows %d bytes, and delivered %d", cf.Service, want)
		}
	}

	const claim = 1 << 50
	for name, lie := range map[string][]wire.Local{
		"a confirmation of a flow that never was": {{Op: wire.OpReconfirm, Offset: claim, Receipt: 1}},
		"a reader that resumes far ahead": {
			{Op: wire.OpReceive, Stream: 1, Start: wire.Resumed, Offset: claim},
			{Op: wire.OpSend, Stream: 2, Start: wire.Resumed, Offset: claim, Peer: "h2"},
			{Op: wire.OpEnd, Stream: 2, Offset: claim},
			{Op: wire.OpConfirm, Stream: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			cf, conn := s.register(t, "bob"), dial(t, "unix", s.Socket(2))
			for _, m := range lie {
				m.Ticket = cf.Ticket
				_, err := conn.Write(m.AppendFrame(nil, nil))
				check(t, err)
			}
			wantCount(t, cf.ID, 0)
		})
	}

	t.Run("an agent that dies with bytes unreported", func(t *testing.T) {
		honest := s.pour(t, "ann", 0, 1)
		for range 3 {
			restart, err := s.Inject(t.Context(), fault.KillAgent, 1)
			check(t, err)
			check(t, restart())
			honest.awaitMore(t)
		}
		honest.finish(t)
		wantCount(t, honest.ID, honest.received.Load())
	})
}
