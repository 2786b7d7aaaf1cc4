package registry

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A logEntry is what Encode takes and Decode returns.
type logEntry struct {
	Now     coflow.Time
	Command Command
}

// dropped are the fields with which hosts proved connections, up to protocol 13. See older_seals.go for what is read in their place.
var dropped = []string{".Strict", ".Unspoken", ".Vouched", ".seal.Hosts", ".Answered", "Tallies[0].Version", ".soleCallers", ".olderTickets", ".listed", ".anyEntrance"}

func pinCommand[C Command](t *testing.T, name string) { pinExample(t, name, compattest.Filled[C]()) }

// usualCheckpoint has only what is packed.
func usualCheckpoint() Checkpoint {
	p := compattest.Filled[plan.Progress]()
	p.Counts, p.Retries, p.Tallies = nil, nil, nil
	alike := p
	alike.Folded = p.Acked
	return Checkpoint{p, alike, {Coflow: 7}}
}

func TestAPackedCheckpointThatIsCutShortIsRefused(t *testing.T) {
	packed := appendProgress(nil, &usualCheckpoint()[0])
	for size := 1; size <= len(packed); size++ {
		var d decoder
		d.checkpoint(&storev1.Checkpoint{Packed: packed[:size]})
		if (d.err == nil) != (size == len(packed)) {
			t.Errorf("%d of %d bytes: %v", size, len(packed), d.err)
		}
	}
}

func pinExample[C Command](t *testing.T, name string, example C) {
	encode := func(e logEntry) []byte { return Encode(compat.Newest, e.Now, e.Command) }
	compattest.Pin(t, name, logEntry{1000, example}, encode, func(encoded []byte) (e logEntry, err error) {
		e.Now, e.Command, err = Decode(encoded)
		if _, same := e.Command.(C); err == nil && !same {
			t.Errorf("an entry of the kind %s is now read as a %T", name, e.Command)
		}
		return e, err
	}, dropped...)
}

func TestFormatsArePinned(t *testing.T) {
	pinCommand[Register](t, "register")
	pinCommand[Redeem](t, "redeem")
	pinCommand[Delegate](t, "delegate")
	pinCommand[Reserve](t, "reserve")
	pinCommand[Fence](t, "fence")
	pinCommand[Seal](t, "seal")
	pinCommand[Cancel](t, "cancel")
	pinCommand[SetUrgency](t, "set-urgency")
	pinCommand[End](t, "end")
	pinCommand[Checkpoint](t, "checkpoint")
	pinExample(t, "packed-checkpoint", usualCheckpoint())
	pinCommand[Register](t, "packed-register")
	pinCommand[Redeem](t, "packed-redeem")
	pinCommand[Seal](t, "packed-seal")
	pinCommand[End](t, "packed-end")
	pinExample(t, "mixed-checkpoint", append(compattest.Filled[Checkpoint](), usualCheckpoint()...))
	ended := record{Coflow: compattest.Filled[Coflow](), digest: 1001, entrances: []coflow.Host{1002}, without: []coflow.Host{1003}}
	ended.Tenant, ended.Turnover = 0, 0
	compattest.Pin(t, "ended", ended,
		func(c record) []byte { return appendEnded(nil, &c) },
		func(packed []byte) (record, error) { return unpackEnded(0, packed), nil })
	pinCommand[Starts](t, "starts") // The first samples are protocol 11's Date entries, which are read as empty.
	pinCommand[PutJobs](t, "put-jobs")
	pinCommand[Absent](t, "absent")
	pinCommand[Use](t, "use")
	pinCommand[BatchedUse](t, "batched-use")
	pinCommand[Statements](t, "statements")
	pinCommand[Expire](t, "expire")
	pinCommand[Configure](t, "configure")

	live := &record{entrances: []coflow.Host{1023}, Coflow: compattest.Filled[Coflow](), digest: 1001, live: &liveState{
		hosts: []coflow.Host{1002}, idle: 1003, seal: compattest.Filled[coflow.Seal](), progress: compattest.Filled[plan.Progress](),
		asked: []Reading{{1011, 1012}}, revived: true, callers: callers{{1015, true, true, true}},
	}}
	live.Turnover = 1013
	snapshot := &Snapshot{
		setup: compattest.Filled[*Setup](), lastID: 1004, reservingTerm: 1005, clock: 1006, closedUpTo: 1007, cutShortUpTo: 1031, absent: compattest.Filled[Absent](),
		usedBatches: compattest.Filled[[]UsedBatch](), gaps: []Span{{1032, 1033}}, formerPayers: []formerPayer{{1034, "former"}},
		accounts:   []hostAccount{{wire.AccountName{Agent: 1035, Number: 1036}, 1037, compattest.Filled[[]wire.Used](), true, 1038}},
		quotas:     []Quota{{1017, 1018, 1019, 1020, TokenHash{1}, TokenHash{2}, 1021, coflow.FirstFlows(1022), true, 0}},
		lostQuotas: []Quota{{First: 1039, Tenant: 1040, Home: 1041, redeemed: coflow.FirstFlows(1042), lostAt: 1043}},
		unsettled:  []*record{{Coflow: Coflow{ID: 1029}, live: &liveState{progress: plan.Progress{WithSums: 1030}}}},
		live:       []*record{live}, ended: []*record{{Coflow: Coflow{ID: 1009}}}, fences: compattest.Filled[[]Fence](),
		starts: compattest.Filled[[]plan.Start](), turnover: 1016, intactFrom: 1010, jobs: []*pastRuns{{1023, 1024, []coflow.Bytes{1025}}},
		usage: []Usage{{1026, "tenant", "application", 1027}}, archives: []endedRun{{1028, [][]byte{appendEnded(nil, &ended)}}},
	}
	snapshot.setup.protocol = compat.Newest
	compattest.Pin(t, "snapshot", snapshot, (*Snapshot).Encode, decodeSnapshot, dropped...)
}
