package record

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

var sample = []trace.Event{
	{At: 5, Kind: trace.Started, Rate: 1e6, Slice: 0.1},
	{At: 9, Kind: trace.Leased, Until: 2e9, Rate: 3e9, Slice: 0.4},
	{At: 9, Kind: trace.Granted, Side: coflow.Ingress, Flow: coflow.FlowKey{Coflow: 7, Flow: coflow.FirstTunnelFlow, Attempt: 2}, Bytes: 100},
	{At: 1e12, Kind: trace.Sent, Peer: 1999, Flow: coflow.FlowKey{Coflow: 1 << 40}, Offset: 40 * coflow.TB, Bytes: 1},
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func replayed(t *testing.T, dir string) (events []trace.Event) {
	t.Helper()
	must(t, Replay(dir, func(_ coflow.Host, e *trace.Event) error {
		events = append(events, *e)
		return nil
	}))
	return events
}

func TestReplayMergesFilesByTime(t *testing.T) {
	dir := t.TempDir()
	gate, err := OpenGate(dir, 3)
	must(t, err)
	file, err := OpenApp(dir, 3)
	must(t, err)
	for _, e := range sample {
		gate.Trace(&e)
	}
	NewApp(file, func() coflow.Time { return 10 }).Took(sample[2].Flow, 4, 6, false)
	must(t, gate.Close())
	must(t, file.Close())

	want := slices.Insert(slices.Clone(sample), 3, trace.Event{At: 10, Kind: Corrupt, Flow: sample[2].Flow, Offset: 4, Bytes: 6})
	if got := replayed(t, dir); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestAFileCutAnywhereIsAPrefixAndALoss(t *testing.T) {
	dir := t.TempDir()
	whole := encoded()
	header := len(appendHeader(nil, 3, GateLost))
	for length := header; length < len(whole); length++ {
		must(t, os.WriteFile(filepath.Join(dir, "cut"+eventsSuffix), whole[:length], 0o644))
		got := replayed(t, dir)
		n := len(got) - 1
		if !slices.Equal(got[:n], sample[:n]) || got[n].Kind != GateLost || n > 0 && got[n].At != sample[n-1].At {
			t.Fatalf("cut at %d: %+v", length, got)
		}
	}
}

func TestAWriterFlushesByItselfAndOwnsUpToDrops(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		w, err := OpenGate(dir, 0)
		must(t, err)
		const many = bufferBound / 16 // more than fit, since no time passes for a flush
		for range many {
			w.Trace(&sample[2])
		}
		time.Sleep(flushPeriod + 1)
		w.Trace(&sample[3])
		time.Sleep(flushPeriod)

		got := replayed(t, dir) // as if the process had been killed now
		n := len(got)
		if n >= many || got[n-3].Kind != GateLost || got[n-2] != sample[3] || got[n-1].Kind != GateLost {
			t.Errorf("%d events, ending in %+v", n, got[n-3:])
		}
		must(t, w.Close())
	})
}

// No time passes, so only the buffer's size can start a flush.
func TestAFastReadersEventsDoNotWaitForThePeriod(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		w, err := OpenApp(dir, 0)
		must(t, err)
		const batches, each = 32, bufferBound / 16 / 16
		for range batches {
			for range each {
				w.Trace(&sample[2])
			}
			synctest.Wait()
		}
		must(t, w.Close())
		if n := len(replayed(t, dir)); n != batches*each {
			t.Errorf("the file has %d of %d events", n, batches*each)
		}
	})
}

func TestBadRecordsAreExplained(t *testing.T) {
	dir := t.TempDir()
	_, noRun := LoadRun(dir)
	must(t, Run{}.Save(dir))
	_, badRun := LoadRun(dir)
	must(t, os.WriteFile(filepath.Join(dir, "x"+eventsSuffix), []byte(strings.Repeat("?", 50)), 0o644))
	for words, err := range map[string]error{"--record": noRun, "hosts is 0": badRun, "not empty": Prepare(dir), "x.events: not a file of events": Replay(dir, nil)} {
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
}

func encoded() []byte {
	text := appendHeader(nil, 3, GateLost)
	last := coflow.Time(0)
	for _, e := range sample {
		text = appendEvent(text, &e, last)
		last = e.At
	}
	return append(text, endMark)
}

func FuzzEvents(f *testing.F) {
	f.Add(encoded())
	f.Fuzz(func(t *testing.T, text []byte) {
		r, err := newReader("", bytes.NewReader(text))
		for n := 0; err == nil; n++ {
			if err = r.next(); n > len(text) || r.event.Bytes < 0 {
				t.Fatalf("event %d from %d bytes: %+v", n, len(text), r.event)
			}
		}
	})
}

func FuzzHistory(f *testing.F) {
	f.Add(`{"calls":[{"op":"seal","start":1,"end":2,"result":"answered","flows":3}],"faults":[{"effect":"agent-cut","hosts":[1]}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		var h History
		if err := h.read(strings.NewReader(text)); err != nil && len(h.Calls) > 0 {
			t.Errorf("kept calls from a bad history: %v", err)
		}
	})
}
