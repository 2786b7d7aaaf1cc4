package history

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func ended(tenant, name string, bytes coflow.Bytes, waited time.Duration) *Record {
	return &Record{
		Id: 1, Tenant: tenant, Name: name, Application: "spark/etl", State: uint32(coflow.Complete), Bytes: int64(bytes), Waited: int64(waited),
		BeganAt: int64(dawn - time.Second), EndedAt: int64(dawn), Ahead: Ahead(map[string]time.Duration{"other": waited}),
	}
}

func TestTinyCoflowsAreSummedByApplication(t *testing.T) {
	s := NewScribe(1, dawn)
	s.Write(dawn, nil, true)
	failed := ended("ads", "spark/etl/run/failed", 1, 0)
	failed.State = uint32(coflow.Failed)
	all := []*Record{failed, ended("ads", "spark/etl/run/large", tinyBytes, 0), ended("ads", "spark/etl/run/late", 1, tinyWait)}
	for i := range 100 {
		all = append(all, ended("ads", fmt.Sprint("spark/etl/run/stage-", i), 10, time.Millisecond))
	}
	if p := s.Write(dawn+time.Second, all, false); len(p.Records) != 3 || len(s.OpenSums()) != 1 || !IsProvisional(s.OpenSums()[0]) {
		t.Fatalf("it wrote %v, and has the sums %v", p.Records, s.OpenSums())
	}
	if p := s.Write(dawn+2*time.Second, nil, false); p != nil {
		t.Errorf("with nothing to say it wrote %v", p)
	}
	sum := s.Write(dawn+sumPeriod, nil, false).Records[0]
	if sum.Name != "spark/etl/run" || sum.Summed != 100 || sum.Bytes != 1000 || Took(sum) != 100*time.Second || sum.Ahead[0].Time != int64(100*time.Millisecond) || IsProvisional(sum) {
		t.Errorf("the sum is %v", sum)
	}
}

func TestAFloodIsSummedAndLosesNoByte(t *testing.T) {
	s := NewScribe(1, dawn)
	const seconds, each = 20, 2000
	var total Sum
	records := map[string]int{}
	for second := range time.Duration(seconds) {
		all := []*Record{ended("quiet", "query", tinyBytes, 0)}
		for i := range each {
			all = append(all, ended("flooding", fmt.Sprintf("spark/etl/run-%d-%d/stage", second, i), tinyBytes, time.Duration(i)))
		}
		for _, r := range s.Write(dawn+second*time.Second, all, second == seconds-1).Records {
			total.Add(r)
			records[r.Tenant]++
			if second > 10 && r.Summed == 0 && r.Tenant == "flooding" && r.Waited < each-tenantRate {
				t.Fatalf("%v has a record, although others have waited longer", r)
			}
		}
	}
	if total.Coflows != seconds*(each+1) || total.Bytes != int64(total.Coflows)*int64(tinyBytes) || records["quiet"] != seconds ||
		records["flooding"] > tenantBurst+seconds*tenantRate+3*(2*maxSums+1) {
		t.Errorf("the records %v add up to %+v", records, total)
	}
}

func TestAClockThatIsSetBackLeavesTrueGaps(t *testing.T) {
	s := NewScribe(1, 0)
	ahead := spanOf(s.Write(dawn+365*24*time.Hour, nil, true).Span)
	after := spanOf(s.Write(dawn, nil, true).Span)
	if gaps := gapsOf(joined([]span{ahead, after}), after, dawn-time.Hour, dawn); after.until > dawn+time.Second || len(gaps) != 1 || gaps[0].Until != dawn {
		t.Errorf("after %v comes %v, with the gaps %v", ahead, after, gaps)
	}
}

func TestBlame(t *testing.T) {
	const s = time.Second
	type blame = map[coflow.Tenant]time.Duration
	at := func(host coflow.Host, tenant coflow.Tenant, held, own time.Duration) PortWait {
		return PortWait{Host: host, Tenant: tenant, Time: held, Own: own}
	}
	for name, c := range map[string]struct {
		waits         []PortWait
		alone, waited time.Duration
		want          blame
		worst         coflow.Host
	}{
		"two tenants on one port":      {[]PortWait{at(1, 7, 3*s, s), at(1, 8, s, s)}, s, 4 * s, blame{7: 3 * s, 8: s}, 1},
		"a wait that was told twice":   {[]PortWait{at(1, 7, 3*s, s), at(1, 7, 3*s, s)}, s, 9 * s, blame{7: 3 * s}, 1},
		"ports side by side":           {[]PortWait{at(1, 7, 2*s, s), at(2, 7, 2*s, s), at(3, 7, 2*s, s), at(4, 8, 6*s, s)}, s, 6 * s, blame{7: 1500 * time.Millisecond, 8: 4500 * time.Millisecond}, 4},
		"ports in turn":                {[]PortWait{at(1, 7, 2*s, s), at(2, 7, 2*s, s), at(3, 8, 3*s, s)}, s, 7 * s, blame{7: 4 * s, 8: 3 * s}, 3},
		"a port that had time to lose": {[]PortWait{at(1, 7, s, 10*s), at(2, 8, 5*s, s)}, 10 * s, s, blame{7: s}, 1},
	} {
		if got, worst := Blame(c.waits, c.alone, c.waited); !maps.Equal(got, c.want) || worst.Host != c.worst {
			t.Errorf("%s: got %v at %d, want %v at %d", name, got, worst.Host, c.want, c.worst)
		}
	}
}
