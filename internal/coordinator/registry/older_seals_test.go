package registry

import (
	"reflect"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A member that replays the entry must come to the state that another has in its snapshot.
func TestASealOfFlowsReplaysAsItsReleaseAppliedIt(t *testing.T) {
	for protocol, tunnels := range map[compat.Protocol]bool{11: false, 12: true, compat.Newest: true} {
		r := newCluster(t, Limits{}, 4, 1)
		c := apply(t, r, 0, Register{Name: "job", Entrances: []coflow.Host{0}})
		seal := &storev1.SealCommand{Coflow: uint64(c.ID), Seal: new(storev1.Seal)}
		_, command, err := Decode(appendMessage(appendHeader(nil, protocol), &storev1.Command{Kind: &storev1.Command_Seal{Seal: seal}}))
		if err != nil {
			t.Fatal(err)
		}
		if got := apply(t, r, 0, command); !got.Sealed || got.Tunnels != tunnels {
			t.Errorf("a seal of protocol %d gives %+v", protocol, got)
		}
		apply(t, r, 0, Seal{Coflow: c.ID})
	}
}

// Members restart from different snapshots, and must all end the coflow at the same seal.
func TestAnOlderSnapshotGivesTheCallerThatItsEntriesWould(t *testing.T) {
	type sole = []*storev1.SoleCaller
	seal := func(caller uint64) Seal {
		s := vouching(caller)
		s.hosts = []coflow.Host{0}
		return s
	}
	for name, c := range map[string]struct {
		entries []Command
		stored  sole         // by the release that applied them
		want    coflow.State // once caller 7 has given the word under the new rule
	}{
		"one caller":          {[]Command{sharing(7, 0), sharing(7, 1)}, sole{{Host: 0, Caller: 7}, {Host: 1, Caller: 7}}, coflow.Complete},
		"on any host":         {[]Command{sharing(7, 0, anyHost)}, sole{{Host: 0, Caller: 7}, {Host: uint32(anyHost), Caller: 7}}, coflow.Complete},
		"it has sealed":       {[]Command{sharing(7, 0), seal(7)}, sole{{Host: 0, Caller: 7}}, coflow.Complete},
		"the job has sealed":  {[]Command{sharing(0, 0), seal(0)}, nil, coflow.Complete},
		"two callers":         {[]Command{sharing(7, 0), sharing(8, 1)}, sole{{Host: 0, Caller: 7}, {Host: 1, Caller: 8}}, coflow.Active},
		"two on one host":     {[]Command{sharing(7, 0), sharing(8, 0)}, nil, coflow.Active},
		"one has no number":   {[]Command{sharing(0, 0), sharing(7, 1)}, sole{{Host: 1, Caller: 7}}, coflow.Active},
		"one has no entrance": {[]Command{sharing(7, 0), sharing(0)}, sole{{}}, coflow.Active},
		"it began with none":  {[]Command{sharing(0), sharing(7, 0)}, sole{{}}, coflow.Active},
		"an agent has added":  {[]Command{sharing(0), sharing(agentCaller, 2)}, sole{{Host: 2, Caller: agentCaller}}, coflow.Active},
	} {
		t.Run(name, func(t *testing.T) {
			d := &durable{New(), t}
			d.expect(Configure{Protocol: firstWithAnyHost, Tenants: []Tenant{{Name: "t", Weight: 1}}}, coflow.Unknown)
			for _, entry := range c.entries {
				d.expect(entry, coflow.Active) // No older seal has ended its coflow.
			}
			replayed := d.live[1]
			stored := encodeRecord(replayed)
			stored.Unfinished.Callers, stored.Unfinished.SoleCallers = nil, c.stored
			if read := new(decoder).record(stored); !reflect.DeepEqual(read, replayed) {
				t.Errorf("the snapshot has %+v of %+v, and the entries give %+v of %+v", read.live, read, replayed.live, replayed)
			}
			d.expect(Configure{Revision: d.Setup().Revision, Protocol: compat.Newest}, coflow.Unknown)
			d.expect(vouching(7), c.want)
		})
	}
}

// The log does not list the callers of an older coflow with no entrance, and its ticket may have opened connections.
func TestANewCallerDoesNotSpeakForAnOlderCoflowsUnlistedOnes(t *testing.T) {
	wordless := Seal{Coflow: 1, Caller: 7, Seal: coflow.Seal{Tunnels: true, AcceptBroken: true}}
	for name, c := range map[string]struct{ before, after []Command }{
		"it registers again":   {after: []Command{sharing(7)}},
		"it only seals":        {before: []Command{sharing(7), sharing(8)}},
		"an agent had entered": {before: []Command{sharing(agentCaller, 2)}, after: []Command{sharing(7)}},
	} {
		t.Run(name, func(t *testing.T) {
			d := &durable{New(), t}
			d.expect(Configure{Protocol: firstWithAnyHost, Tenants: []Tenant{{Name: "t", Weight: 1}}}, coflow.Unknown)
			for _, entry := range append([]Command{sharing(0)}, c.before...) {
				d.expect(entry, coflow.Active)
			}
			d.expect(Configure{Revision: d.Setup().Revision, Protocol: compat.Newest}, coflow.Unknown)
			for _, entry := range append(c.after, wordless) {
				d.expect(entry, coflow.Active)
			}
			if !d.told(1).Tunnels {
				t.Error("the planner takes it for a coflow of streams, which completes with no word")
			}
			d.expect(vouching(7), coflow.Active)
			d.expect(vouching(0), coflow.Complete)
		})
	}
}
