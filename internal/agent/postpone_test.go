package agent

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A48. One client has a good ticket, and one that has expired by its host's clock. The test stands in for the first lease.
func TestStreamsWithATicketThatSeemsExpiredWaitAlone(t *testing.T) {
	const month = 30 * 24 * time.Hour
	for name, c := range map[string]struct {
		leaderBehind time.Duration
		room         int
	}{"the host's clock is wrong": {month, 1 << 20}, "it has expired": {0, 1 << 20}, "there is no room": {month, 0}} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, 2)
			a := b.agents[0]
			a.startedAt = time.Now().Add(time.Hour)
			a.limits.postponed.Resize(0, c.room)
			old := must(b.trust.Coordinator("c0").SignTicket(coflow.Ticket{Coflow: 2, Weight: 1}, time.Now().Add(-month)))
			client := b.client(0)
			w := must(client.Send(b.ctx, stream.Flow{Ticket: old}, "h0", ""))
			must(io.WriteString(w, "early"))
			sent := inBackground(w.Close)
			r := must(client.Receive(b.ctx, stream.Flow{Ticket: old}, false))
			if c.room > 0 {
				b.transfer(client, client, "h0", 1, 100_000)
			} else {
				time.Sleep(50 * time.Millisecond)
			}

			a.node.Trust.HearLeadersClock(time.Now().Add(-c.leaderBehind), 0)
			close(a.leased)
			got, err := io.ReadAll(r)
			if c.leaderBehind == 0 {
				b.expect(err, wire.Denied)
				b.expect(sent(), wire.Denied)
			} else if err := errors.Join(err, sent()); err != nil || string(got) != "early" {
				t.Errorf("got %q and %v", got, err)
			}
			b.transfer(client, client, "h0", 2, 100_000)
			b.checkEmpty()
			b.eventually("the room was given back", func() bool { return a.limits.postponed.Callers() == 0 })
		})
	}
}
