package e2e

import (
	"net"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func sendToAgent(t *testing.T, conn net.Conn, cf client.Coflow, messages ...wire.Local) {
	for _, m := range messages {
		m.Ticket = cf.Ticket
		_, err := conn.Write(m.AppendFrame(nil, nil))
		check(t, err)
	}
}

func TestAFinalCountIsWhatWasDelivered(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	wantCount := func(t *testing.T, id client.ID, want int64) {
		cf, err := s.Admin.SealAndWait(t.Context(), id, client.FirstFlows(1))
		check(t, err)
		if cf.Service != want {
			t.Errorf("the coflow shows %d bytes, and delivered %d", cf.Service, want)
		}
	}

	const claim = 1 << 50
	for name, lie := range map[string][]wire.Local{
		"a confirmation of a flow that never was": {{Op: wire.OpReconfirm, Offset: claim, Receipt: wire.Receipt{Offset: claim, MAC: 1}}},
		"a reader that resumes far ahead": {
			{Op: wire.OpReceive, Stream: 1, Start: wire.Resumed, Offset: claim},
			{Op: wire.OpSend, Stream: 2, Start: wire.Resumed, Offset: claim, Peer: "h2"},
			{Op: wire.OpEnd, Stream: 2, Offset: claim},
			{Op: wire.OpConfirm, Stream: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			cf := s.register(t, "bob")
			sendToAgent(t, dial(t, "unix", s.Socket(2)), cf, lie...)
			wantCount(t, cf.ID, 0)
		})
	}

	const size = 1000
	// getReceipt has h2 deliver so many bytes of flow 0, and returns the receipt. The flow stays open.
	getReceipt := func(t *testing.T, cf client.Coflow) wire.Receipt {
		conn := dial(t, "unix", s.Socket(2))
		sendToAgent(t, conn, cf, wire.Local{Op: wire.OpReceive, Stream: 1})
		w, err := s.Client("bob", 0).Send(t.Context(), cf.Ticket, client.Flow{}, "h2")
		check(t, err)
		_, err = w.Write(make([]byte, size))
		check(t, err)
		answers, err := sock.JoinLocal(conn.(*net.UnixConn), time.Minute)
		check(t, err)
		t.Cleanup(answers.Close) // answers has taken over from conn, and if it were collected as garbage the flow would abort.
		for m, payload := new(wire.Local), new(bufchain.Chain); ; {
			check(t, m.ReadFrame(answers, payload))
			if m.Offset+coflow.Bytes(payload.Len()) == size {
				return m.Receipt
			}
		}
	}
	t.Run("a true receipt that is moved or repeated", func(t *testing.T) {
		cf := s.register(t, "bob")
		other := s.register(t, "bob")
		receipt := getReceipt(t, cf)
		show := func(cf client.Coflow, key coflow.FlowKey, size coflow.Bytes) {
			sendToAgent(t, dial(t, "unix", s.Socket(2)), cf, wire.Local{Op: wire.OpReconfirm, Key: key, Offset: size, Receipt: receipt})
		}
		show(other, coflow.FlowKey{Coflow: coflow.ID(cf.ID)}, size)
		wantCount(t, other.ID, 0)

		show(cf, coflow.FlowKey{Flow: 1}, size)
		show(cf, coflow.FlowKey{Flow: 2}, claim)
		for range 3 {
			show(cf, coflow.FlowKey{}, size)
		}
		if cf, err := s.Admin.SealAndWait(t.Context(), cf.ID, client.FirstFlows(3)); err != nil || cf.Service != size {
			t.Errorf("the coflow shows %d bytes, and delivered %d: %v", cf.Service, size, err)
		}
	})
	t.Run("a true receipt for a greater size", func(t *testing.T) {
		cf := s.register(t, "bob")
		sendToAgent(t, dial(t, "unix", s.Socket(2)), cf, wire.Local{Op: wire.OpReconfirm, Offset: claim, Receipt: getReceipt(t, cf)})
		if cf, err := s.Admin.SealAndWait(t.Context(), cf.ID, client.FirstFlows(1)); err != nil || cf.Service > size {
			t.Errorf("the coflow shows %d bytes, and delivered %d: %v", cf.Service, size, err)
		}
	})

	t.Run("a true receipt that is altered to claim a greater size", func(t *testing.T) {
		cf := s.register(t, "bob")
		forged := getReceipt(t, cf)
		forged.Offset = claim
		sendToAgent(t, dial(t, "unix", s.Socket(2)), cf, wire.Local{Op: wire.OpReconfirm, Offset: claim, Receipt: forged})
		if cf, err := s.Admin.SealAndWait(t.Context(), cf.ID, client.FirstFlows(1)); err != nil || cf.Service > size {
			t.Errorf("the coflow shows %d bytes, and delivered %d: %v", cf.Service, size, err)
		}
	})

	t.Run("an agent that dies with bytes unreported", func(t *testing.T) {
		honest := s.startBulkFlow(t, "ann", 0, 1)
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
