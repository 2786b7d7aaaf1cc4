package explain

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/history"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const capacity = 1000 * coflow.Mbps

// A scene is coflow 10 of tenant 0 in queue 7, with one backlogged flow from h0 to h1, watched for a second.
type scene struct {
	*Evidence
	rivals []plan.HostCoflowView
}

func newScene() *scene {
	s := &scene{Evidence: &Evidence{
		Coflow: registry.Coflow{ID: 10, State: coflow.Active}, Summary: &survey.Summary{Capacity: capacity}, Now: time.Second,
		Setup: &registry.Setup{
			Settings: coflow.DefaultSettings(), Hosts: []registry.Host{{ID: 0, Name: "h0"}, {ID: 1, Name: "h1"}},
			Tenants: []registry.Tenant{{Name: "ads", Weight: 1, MaxActive: 2}},
		},
		View: plan.CoflowView{Queue: 7, Score: 2e9, Shape: policy.Shape{Ports: 2, Moving: 1, Busiest: 2e9}},
	}}
	for h := range coflow.Host(2) {
		u := plan.HostCoflowView{Coflow: 10, Queue: 7, Host: h, Capacity: capacity}
		u.Ports[h] = wire.PortCoflow{Open: 1, Backlogged: 1}
		s.Before = append(s.Before, u)
		u.At = time.Second
		s.After = append(s.After, u)
	}
	s.Neighbours = func(h coflow.Host) []plan.HostCoflowView { return append(s.rivals, s.After[h]) }
	s.Describe = func(ids []coflow.ID) (named []*apiv1.ActiveCoflow) {
		for _, id := range ids {
			named = append(named, &apiv1.ActiveCoflow{Id: uint64(id), Name: fmt.Sprint("job-", id)})
		}
		return named
	}
	return s
}

func (s *scene) sender() *wire.PortCoflow   { return &s.After[0].Ports[coflow.Egress] }
func (s *scene) receiver() *wire.PortCoflow { return &s.After[1].Ports[coflow.Ingress] }

// moves gives the coflow a part of the capacity, and loads the receiver's port with another in all.
func (s *scene) moves(own, all coflow.Rate) {
	s.sender().Bytes = coflow.Bytes(own * capacity)
	s.receiver().Bytes = coflow.Bytes(own * capacity)
	s.After[0].Totals[coflow.Egress].Moved = coflow.Bytes(own * capacity)
	s.After[1].Totals[coflow.Ingress].Moved = coflow.Bytes(all * capacity)
}

// meets puts a rival on the receiver's port, which they fill.
func (s *scene) meets(id coflow.ID, tenant coflow.Tenant, queue uint8) *wire.PortCoflow {
	s.moves(0.1, 1)
	s.rivals = append(s.rivals, plan.HostCoflowView{Coflow: id, Tenant: tenant, Queue: queue, Ports: [2]wire.PortCoflow{coflow.Ingress: {Backlogged: 1, Bytes: 100 * coflow.MB}}})
	return &s.rivals[len(s.rivals)-1].Ports[coflow.Ingress]
}

// inRacks puts the two hosts into racks. The sender loads its rack's uplink, which has a quarter of the capacity, with some part of that capacity.
func (s *scene) inRacks(sender, receiver string, load coflow.Rate) {
	s.moves(0.1, 0.1)
	s.Setup.Hosts[0].Rack, s.Setup.Hosts[1].Rack = sender, receiver
	s.Setup.Uplinks = []registry.Uplink{{Rack: sender, Capacity: capacity / 4}}
	s.Summary.Hosts = map[coflow.Host]survey.Host{0: {Crossed: [2]coflow.Rate{coflow.Egress: load * capacity}}}
}

// waits gives the coflow a lasting backlog, on ports that are far from full.
func (s *scene) waits() {
	s.moves(0.01, 0.6)
	s.sender().Waiting = true
	s.receiver().Waiting = true
}

func TestWhatIsBlamed(t *testing.T) {
	for name, test := range map[string]struct {
		stage func(*scene)
		limit string
		says  string
	}{
		"alone on a full port":        {func(s *scene) { s.moves(1, 1) }, "NETWORK", "it fills the egress port of h0"},
		"behind a full uplink":        {func(s *scene) { s.inRacks("a", "b", 0.25) }, "UPLINK", "uplink of rack a: coflows take 250 Mbps of its 250 Mbps going up"},
		"beside a full uplink":        {func(s *scene) { s.inRacks("a", "a", 0.25) }, "SENDER", "sending side"},
		"behind an idle uplink":       {func(s *scene) { s.inRacks("a", "b", 0.1) }, "SENDER", "sending side"},
		"behind a higher queue":       {func(s *scene) { s.meets(11, 0, 6) }, "NETWORK", `coflow 11 ("job-11"`},
		"behind an older coflow":      {func(s *scene) { s.meets(9, 0, 7); s.meets(11, 0, 7) }, "NETWORK", "h1 is full, and it waits there behind 1 coflow."},
		"behind another tenant":       {func(s *scene) { s.meets(9, 1, 7) }, "NETWORK", "Before it there: 1 coflow of other tenants."},
		"as an administrator sees it": {func(s *scene) { s.meets(9, 1, 7); s.By.Admin = true }, "NETWORK", "job-9"},
		"behind ones that have gone":  {func(s *scene) { s.moves(0.1, 1) }, "NETWORK", "have since finished"},
		"behind a tiny one":           {func(s *scene) { s.meets(11, 0, 0).Bytes = coflow.KB }, "NETWORK", "have since finished"},
		"behind a tiny and a large":   {func(s *scene) { s.meets(11, 0, 0).Bytes = coflow.KB; s.meets(12, 0, 6) }, "NETWORK", "Before it there: coflow 12"},
		"behind many small ones": {func(s *scene) {
			for id := range coflow.ID(100) {
				s.meets(11+id, 0, 0).Bytes = 100 * coflow.KB
			}
		}, "NETWORK", "behind 98 coflows"},
		"under fair sharing":              {func(s *scene) { s.meets(9, 1, 0); s.Setup.Settings.Policy = coflow.Fair }, "NETWORK", "shares that with 1 other"},
		"at its cap":                      {func(s *scene) { s.receiver().AtCap = true }, "CAP", "has all that its cap allows"},
		"behind a tenant that catches up": {func(s *scene) { s.meets(11, 1, 9).Behind = 1 }, "NETWORK", "behind its weighted share"},
		"behind a more urgent one":        {func(s *scene) { s.meets(11, 0, 9); s.receiver().YieldsTo = 9 }, "NETWORK", "a more urgent coflow"},
		"over its allowance":              {func(s *scene) { s.meets(11, 1, 9); s.receiver().ThrottledTo = 10 }, "ALLOWANCE", "as if it were in queue 10"},
		"cut off from its receiver (OC8)": {func(s *scene) {
			s.sender().Backlogged, s.sender().Buffered, s.receiver().Backlogged = 0, 1000, 0
		}, "NETWORK", "does not hear that of their receiver"},
		"behind an uplink that is nearly as fast as its port": {func(s *scene) {
			s.inRacks("a", "b", 0.85)
			s.Setup.Uplinks[0].Capacity = 0.85 * capacity
			s.moves(0.85, 0.85)
		}, "UPLINK", "850 Mbps of its 850 Mbps"},
		"on a port that is fuller than its uplink": {func(s *scene) {
			s.inRacks("a", "b", 1)
			s.Setup.Uplinks[0].Capacity = 1.2 * capacity
			s.moves(1, 1)
		}, "NETWORK", "it fills the egress port of h0"},
		"behind a full uplink that would hide a halved one": {func(s *scene) {
			s.inRacks("a", "b", 0.25)
			s.Summary.ObscuredPorts = map[survey.RackPort]bool{{Rack: "b", Side: coflow.Ingress}: true}
		}, "UPLINK", "hide a lost link elsewhere, as in the uplink of rack b"},
		"behind an uplink that has halved": {func(s *scene) {
			s.inRacks("a", "b", 0.125)
			s.waits()
		}, "NETWORK", "has lost a link"},
		"between two racks of which either may have lost a link": {func(s *scene) {
			s.inRacks("a", "b", 0.125)
			s.Summary.CongestedPorts = []survey.RackPort{{Rack: "a", Side: coflow.Egress}, {Rack: "b", Side: coflow.Ingress}}
		}, "UPLINK", "as much to the uplink of rack b"},
		"on a congested path": {func(s *scene) {
			s.waits()
			s.Summary.CongestedPaths = []survey.Path{{From: 0, To: 1, Delay: 3 * time.Millisecond}}
		}, "PATH", "from h0 queue for up to 3ms on their way to h1"},
		"against a congested path": {func(s *scene) {
			s.waits()
			s.Summary.CongestedPaths = []survey.Path{{From: 1, To: 0, Delay: 3 * time.Millisecond}}
		}, "NETWORK", "carries only"},
		"overtaken by a planned giant": {func(s *scene) {
			s.meets(11, 1, 12)
			s.rivals[0].Rates[coflow.Ingress] = 1
			s.receiver().ThrottledTo = 10
		}, "ALLOWANCE", "1 coflow of other"},
		"over it with no other tenant": {func(s *scene) {
			s.meets(9, 0, 7).ThrottledTo = 8
			s.receiver().ThrottledTo = 8
		}, "NETWORK", "job-9"},
		"over it, and behind anyway":        {func(s *scene) { s.meets(11, 1, 2); s.receiver().ThrottledTo = 8 }, "NETWORK", "behind 1 coflow"},
		"a trickle, with others taking up":  {func(s *scene) { s.meets(11, 1, 9) }, "SENDER", "the program on h0"},
		"a trickle, past a throttled rival": {func(s *scene) { s.meets(9, 1, 7).ThrottledTo = 8 }, "SENDER", "the program on h0"},
		"alone on slow hosts":               {func(s *scene) { s.waits() }, "NETWORK", "carries only 10 Mbps of its 1 Gbps"},
		"behind another on slow hosts":      {func(s *scene) { s.meets(9, 1, 7); s.waits() }, "NETWORK", "ingress port of h1 carries only 600 Mbps"},
		"overtaken on slow hosts":           {func(s *scene) { s.meets(11, 1, 9); s.waits(); s.receiver().ThrottledTo = 10 }, "ALLOWANCE", "1 coflow of other"},
		"a trickle, on a port with room":    {func(s *scene) { s.meets(9, 1, 7); s.moves(0.01, 0.6) }, "SENDER", "the program on h0"},
		"a slow reader, whose sender waits": {func(s *scene) { s.waits(); *s.receiver() = wire.PortCoflow{Open: 1, Stalled: 1} }, "RECEIVER", "1 open flow on h1"},
		"nothing written": {func(s *scene) {
			s.meets(9, 1, 0)
			s.sender().Backlogged = 0
			s.receiver().Backlogged = 0
		}, "SENDER", "nothing written"},
		"no sender yet": {func(s *scene) {
			*s.sender() = wire.PortCoflow{}
			s.receiver().Backlogged = 0
		}, "SENDER", "A receiver on h1 waits"},
		"a reader that was caught resting": {func(s *scene) { s.moves(0.3, 0.3); s.Before[1].Ports[coflow.Ingress].Stalled = 1 }, "RECEIVER", "1 open flow on h1"},
		"no lease":                         {func(s *scene) { s.After[1].Floor = true }, "FLOOR", "no flow more than 200 Mbps"},
		"no reports":                       {func(s *scene) { s.After[1].At = 0 }, "FLOOR", "h1, whose agent does not report"},
		"no flows":                         {func(s *scene) { s.After = nil }, "JOB", "no flow open yet"},
		"no seal": {func(s *scene) {
			s.After = nil
			s.View.Shape.Finished = 1
		}, "JOB", "until it is sealed"},
		"flows missing": {func(s *scene) {
			s.After = nil
			s.Coflow.Sealed = true
			s.Coflow.Flows = 3
		}, "JOB", "names 3 flows, of which 0"},
		"wide": {func(s *scene) { s.moves(1, 1); s.View.Shape.Ports = 200 }, "NETWORK", "wide: it has bytes to move on 200 ports, and so falls 10 times"},
		"queued": {func(s *scene) {
			s.Coflow.State = coflow.Queued
			s.Tenant.Active = 2
		}, "ADMISSION", "ads has 2 active coflows, which is its limit"},
		"complete": {func(s *scene) {
			s.Coflow.State = coflow.Complete
			s.NetworkTime = plan.NetworkTime{Alone: time.Second, Busy: 3 * time.Second}
			s.Coflow.EndedAt = time.Minute
		}, "NONE", "a slowdown of 3.0 on ports of 1 Gbps"},
	} {
		s := newScene()
		test.stage(s)
		answer := s.Explain()
		text := answer.Verdict
		for _, f := range answer.Findings {
			text += "\n" + f.Text
		}
		if answer.Limit.String() != "LIMIT_"+test.limit || !strings.Contains(text, test.says) {
			t.Errorf("%s: %v, want %s and %q:\n%s", name, answer.Limit, test.limit, test.says, text)
		}
	}
}

// ZB3
func TestAnEndedCoflowsCapIsNamedIfNobodyWasAhead(t *testing.T) {
	setup, err := new(registry.Setup).After(registry.Configure{Settings: new(coflow.DefaultSettings()), Tenants: []registry.Tenant{
		{ID: 0, Name: "ads", Weight: 1}, {ID: 1, Name: "data", Weight: 1, Bounds: coflow.Bounds{Cap: coflow.PortRate{Part: 0.2}}}, {ID: 2, Name: "data/etl", Weight: 1},
	}})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		tenant string
		behind time.Duration
		named  bool
	}{{"data", time.Second / 25, true}, {"data/etl", 0, true}, {"data", time.Second, false}, {"ads", 0, false}} {
		e := Evidence{Setup: setup, Summary: new(survey.Summary), Coflow: registry.Coflow{State: coflow.Complete}, Record: &history.Record{
			Tenant: c.tenant, EndedAt: int64(2 * time.Second), Alone: int64(time.Second), Waited: int64(time.Second),
			Ahead: []*storev1.HistoryWait{{Tenant: "other", Time: int64(c.behind)}},
		}}
		if verdict := e.explainEnded().Verdict; strings.Contains(verdict, "the cap that data has") != c.named {
			t.Errorf("%+v is told: %s", c, verdict)
		}
	}
}
