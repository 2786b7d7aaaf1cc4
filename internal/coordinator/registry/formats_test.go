package registry

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// A logEntry is what Encode takes and Decode returns.
type logEntry struct {
	Now     coflow.Time
	Command Command
}

func pinCommand[C Command](t *testing.T, name string) {
	encode := func(e logEntry) []byte { return Encode(compat.Newest, e.Now, e.Command) }
	compattest.Pin(t, name, logEntry{1000, compattest.Filled[C]()}, encode, func(encoded []byte) (e logEntry, err error) {
		e.Now, e.Command, err = Decode(encoded)
		if _, same := e.Command.(C); err == nil && !same {
			t.Errorf("an entry of the kind %s is now read as a %T", name, e.Command)
		}
		return e, err
	})
}

func TestFormatsArePinned(t *testing.T) {
	pinCommand[Register](t, "register")
	pinCommand[Redeem](t, "redeem")
	pinCommand[Delegate](t, "delegate")
	pinCommand[Reserve](t, "reserve")
	pinCommand[Fence](t, "fence")
	pinCommand[Seal](t, "seal")
	pinCommand[Cancel](t, "cancel")
	pinCommand[End](t, "end")
	pinCommand[Checkpoint](t, "checkpoint")
	pinCommand[Starts](t, "starts") // The first samples are protocol 11's Date entries, which are read as empty.
	pinCommand[Expire](t, "expire")
	pinCommand[Configure](t, "configure")

	live := &record{Coflow: compattest.Filled[Coflow](), digest: 1001, live: &liveState{
		hosts: []coflow.Host{1002}, idle: 1003, seal: compattest.Filled[coflow.Seal](), progress: compattest.Filled[plan.Progress](),
		asked: []Reading{{1011, 1012}}, turnover: 1013, soleCallers: []soleCaller{{1014, 1015}},
	}}
	snapshot := &Snapshot{
		setup: compattest.Filled[*Setup](), lastID: 1004, reservingTerm: 1005, clock: 1006, closedUpTo: 1007,
		quotas: []Quota{{1017, 1018, 1019, 1020, TokenHash{1}, TokenHash{2}, 1021, coflow.FirstFlows(1022)}},
		live:   []*record{live}, ended: []*record{{Coflow: Coflow{ID: 1009}}}, fences: compattest.Filled[[]Fence](),
		starts: compattest.Filled[[]plan.Start](), turnover: 1016, intactFrom: 1010,
	}
	snapshot.setup.protocol = compat.Newest
	compattest.Pin(t, "snapshot", snapshot, (*Snapshot).Encode, decodeSnapshot)
}
