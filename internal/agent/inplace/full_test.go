package inplace_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// fillTable marks each of a host's slots as taken, which is quicker than opening that many connections.
func (b *testbed) fillTable(host int) {
	const takenAt = 0 // This is the offset of taken in clamp's slot.
	slots := must(ebpf.LoadPinnedMap(filepath.Join(b.Config.InPlace.PinsOf(cluster.HostName(host)), "slots"), nil))
	defer slots.Close()
	slot := make([]byte, slots.ValueSize())
	slot[takenAt] = 1
	for number := range slots.MaxEntries() {
		b.check(slots.Put(number, slot))
	}
}

func TestAFullTableIsLoggedAndCounted(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	b.fillTable(0)
	for range 3 {
		b.connect(0, 1)
	}
	for deadline := time.Now().Add(20 * time.Second); b.metric(0, "in_place_escapes_total") != "3"; {
		if time.Now().After(deadline) {
			t.Fatalf("%s connections are said to run unscheduled, want 3", b.metric(0, "in_place_escapes_total"))
		}
		time.Sleep(20 * time.Millisecond)
	}
	if !strings.Contains(b.log(0), "table of connections is full") {
		t.Errorf("the log does not say why:\n%s", b.log(0))
	}
}
