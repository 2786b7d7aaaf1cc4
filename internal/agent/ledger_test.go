package agent

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

func sampleLedger() (file []byte, tallies []host.SavedTally) {
	tally := compattest.Filled[host.SavedTally]()
	tallies = []host.SavedTally{tally, tally}
	return appendTallies(appendLedgerLine(nil, ledgerEntry{Since: time.Unix(1e9, 0)}), tallies), tallies
}

func TestADamagedLedgerIsKnownToBeIncomplete(t *testing.T) {
	file, want := sampleLedger()
	if got, since := parseLedger(file); !reflect.DeepEqual(got, want) || since.Unix() != 1e9 {
		t.Fatalf("got %+v since %v", got, since)
	}
	if got, since := parseLedger(file[:len(file)-1]); !reflect.DeepEqual(got, want) || !since.IsZero() {
		t.Errorf("without its last newline it gives %+v since %v", got, since)
	}
	for i := range file {
		damaged := slices.Clone(file)
		damaged[i] ^= 1
		got, since := parseLedger(damaged)
		if !since.IsZero() || slices.ContainsFunc(got, func(tally host.SavedTally) bool { return tally != want[0] }) {
			t.Fatalf("with byte %d damaged it gives %+v since %v", i, got, since)
		}
	}
}

func FuzzLedger(f *testing.F) {
	file, _ := sampleLedger()
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		tallies, _ := parseLedger(file)
		if again, _ := parseLedger(appendTallies(nil, tallies)); !slices.Equal(again, tallies) {
			t.Errorf("read %+v, and that as %+v", tallies, again)
		}
	})
}
