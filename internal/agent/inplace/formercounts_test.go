package inplace_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/cursor"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// writeFormerCounts turns the pins of host 0, which has one claim, into those that an agent of protocol 14 would have left.
func (b *testbed) writeFormerCounts(settled coflow.Bytes) {
	pins := b.Config.InPlace.PinsOf(cluster.HostName(0))
	notes, slots := must(ebpf.LoadPinnedMap(filepath.Join(pins, "notes"), nil)), must(ebpf.LoadPinnedMap(filepath.Join(pins, "slots"), nil))
	defer notes.Close()
	defer slots.Close()
	var key uint32
	var text []byte
	for entries := notes.Iterate(); !bytes.Contains(text, []byte(`"Span"`)); {
		if !entries.Next(&key, &text) {
			b.Fatal("no note has a span")
		}
	}
	var note map[string]json.RawMessage
	var now struct {
		Span  cursor.Span
		Marks [2]coflow.FlowID
		Slot  uint32
	}
	b.check(json.Unmarshal(bytes.TrimRight(text, "\x00"), &note))
	b.check(json.Unmarshal(bytes.TrimRight(text, "\x00"), &now))
	delete(note, "Span")
	delete(note, "Marks")
	in := now.Span.From[coflow.Ingress]
	note["Mark"] = must(json.Marshal(now.Marks[coflow.Egress]))
	note["Inbound"] = must(json.Marshal(map[string]any{"Ruler": map[string]any{"Start": in.Seq, "Before": in.Total}, "Mark": now.Marks[coflow.Ingress]}))
	clear(text)
	copy(text, must(json.Marshal(note)))
	b.check(notes.Put(key, text))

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
