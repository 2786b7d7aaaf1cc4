package inplace_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/cursor"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A claimNote has the fields of a note that protocol 14 lacked, and its slot.
type claimNote struct {
	Span  cursor.Span
	Marks [2]coflow.FlowID
	Slot  uint32
}

// writeFormerNote rewrites the note of a host's one program's claim as an agent of protocol 14 would have left it. That has the
// fields that are returned. If those are nil, the note goes.
func (b *testbed) writeFormerNote(host int, former func(claimNote) map[string]any) (now claimNote) {
	notes := must(ebpf.LoadPinnedMap(filepath.Join(b.Config.InPlace.PinsOf(cluster.HostName(host)), "notes"), nil))
	defer notes.Close()
	var key uint32
	var text []byte
	for entries := notes.Iterate(); !bytes.Contains(text, []byte(`"Ticket"`)); {
		if !entries.Next(&key, &text) {
			b.Fatal("no note has a ticket")
		}
	}
	var note map[string]json.RawMessage
	b.check(json.Unmarshal(bytes.TrimRight(text, "\x00"), &note))
	b.check(json.Unmarshal(bytes.TrimRight(text, "\x00"), &now))
	fields := former(now)
	if fields == nil {
		b.check(notes.Delete(key))
		return now
	}
	for _, name := range []string{"Span", "Marks", "Upload", "Proposal"} {
		delete(note, name)
	}
	for name, value := range fields {
		note[name] = must(json.Marshal(value))
	}
	clear(text)
	copy(text, must(json.Marshal(note)))
	b.check(notes.Put(key, text))
	return now
}

// writeFormerCounts turns the pins of host 0, which has one claim on a listed port, into those of an agent of protocol 14.
func (b *testbed) writeFormerCounts(settled coflow.Bytes) {
	pins := b.Config.InPlace.PinsOf(cluster.HostName(0))
	slots := must(ebpf.LoadPinnedMap(filepath.Join(pins, "slots"), nil))
	defer slots.Close()
	now := b.writeFormerNote(0, func(now claimNote) map[string]any {
		in := now.Span.From[coflow.Ingress]
		return map[string]any{
			"Mark":    now.Marks[coflow.Egress],
			"Inbound": map[string]any{"Ruler": map[string]any{"Start": in.Seq, "Before": in.Total}, "Mark": now.Marks[coflow.Ingress]},
		}
	})

	const generationAt = 4 // This is its offset in a slot.
	generation := binary.NativeEndian.Uint32(must(slots.LookupBytes(now.Slot))[generationAt:])
	account := [9]uint64{1: uint64(settled), 4: uint64(generation)} // It has a round, and two entries of four words.
	accounts := must(ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Array, Flags: slots.Flags(), KeySize: 4, ValueSize: uint32(binary.Size(account)), MaxEntries: slots.MaxEntries()}))
	defer accounts.Close()
	b.check(accounts.Put(now.Slot, account))
	b.check(accounts.Pin(filepath.Join(pins, "accounts")))
	b.check(os.Remove(filepath.Join(pins, "cursors")))
}

func TestAnAgentGoesOnFromTheCountsOfProtocol14(t *testing.T) {
	testenv.Long(t)
	const size = 50 * coflow.KB
	b := newTestbed(t, intercepting(2))
	cf, p := b.register(), b.connect(0, 1)
	b.exchange(p, size)
	b.expectUsage(2*size, lifeOf(t))
	b.exchange(b.claim(p, cf), size)
	restart := b.inject(fault.KillAgent, 0)
	b.exchange(p, size)
	b.writeFormerCounts(2 * size)
	restart()
	b.exchange(p, size)
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	b.exchange(p, size)
	b.inject(fault.KillAgent, 0)()
	b.expectCount(cf, 6*size)
	p.close()
	b.expectBills(map[string]coflow.Bytes{cluster.DefaultTenant: 6 * size, evader: 4 * size})
}

// upgradeClaim kills both agents, and leaves them the notes of protocol 14. The judge's also has some more fields, or goes if those are nil.
func (b *testbed) upgradeClaim(more map[string]any) (restartClients, restartServers func()) {
	restartClients, restartServers = b.inject(fault.KillAgent, 0), b.inject(fault.KillAgent, 1)
	judges := b.writeFormerNote(0, func(now claimNote) map[string]any {
		if more != nil {
			more["Mark"] = now.Marks[coflow.Egress]
		}
		return more
	})
	b.writeFormerNote(1, func(claimNote) map[string]any { return map[string]any{"Mark": judges.Marks[coflow.Ingress]} })
	return restartClients, restartServers
}

// XE2. The judge's last agent has seen the socket's end, and has counted none of the download's second half.
func TestTheServersHostCountsADownloadThatEndedUnderProtocol14(t *testing.T) {
	testenv.Long(t)
	const size = 10 * coflow.KB
	for name, judges := range map[string]map[string]any{"closed": {"Closed": true, "Size": size}, "given up": nil} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			cf := b.register()
			p := b.claim(b.connect(0, 1), cf)
			b.exchange(p, size)
			b.awaitCount(cf, 2*size)
			restartClients, restartServers := b.upgradeClaim(judges)
			b.transfer(p.server, p.client, size)
			p.close()
			restartServers()
			restartClients()
			b.awaitCount(cf, 3*size)
		})
	}
}

// The server's host hears of the release only after the download that follows it.
func TestTheServersHostLeavesADownloadOfProtocol14ToAJudgeThatHasTakenItOver(t *testing.T) {
	testenv.Long(t)
	const size = 10 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.exchange(p, size)
	restartClients, restartServers := b.upgradeClaim(map[string]any{})
	restartClients()
	b.exchange(p, size)
	b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
	b.transfer(p.server, p.client, size)
	restartLeader := b.inject(fault.KillLeader, 0) // It would ignore any watermark that follows the judge's final one.
	restartServers()
	b.expectNothingLeft()
	restartClients = b.inject(fault.KillAgent, 0)
	restartLeader()
	time.Sleep(3 * time.Second) // No event shows that the server's host has had nothing to tell.
	restartClients()
	b.check(b.AwaitLeases(b.ctx))
	b.complete(cf)
	b.expectBills(map[string]coflow.Bytes{cluster.DefaultTenant: 4 * size})
}

func TestTheServersHostRepeatsAnUploadThatBeganUnderProtocol14(t *testing.T) {
	testenv.Long(t)
	const size = 10 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	restartClients, restartServers := b.upgradeClaim(map[string]any{})
	restartClients()
	restartServers()
	b.eventually("the server's host has the judge's flow", func() bool { return b.metric(1, inboundFlows) == "1" })
	b.eventually("the judge has the server's flow", func() bool { return b.metric(0, inboundFlows) == "1" })
	b.transfer(p.client, p.server, size)
	b.expectRelayed("0")
	b.inject(fault.KillAgent, 0)
	b.transfer(p.client, p.server, size)
	b.awaitCount(cf, 2*size)
}
