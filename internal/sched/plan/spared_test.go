package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestRecordsThatAreLostForSomeTenants(t *testing.T) {
	const own, other = 5, 0
	doubting := func(tenant coflow.Tenant) wire.Report {
		return wire.Report{RecordsAge: time.Millisecond, Spared: []wire.TenantRecords{{Tenant: wire.OtherTenants, Age: time.Hour, From: 1}, {Tenant: tenant, Age: time.Millisecond}}}
	}
	whole, lost := wire.Report{RecordsAge: time.Hour, RecordsFrom: 1}, wire.Report{RecordsAge: time.Millisecond}
	for name, c := range map[string]struct {
		agents []wire.Report // in the order in which they are heard
		want   coflow.State
	}{
		"another tenant's":                   {[]wire.Report{doubting(other)}, coflow.Complete},
		"another tenant's, and two restarts": {[]wire.Report{doubting(other), doubting(other), doubting(other)}, coflow.Complete},
		"its own":                            {[]wire.Report{doubting(own)}, coflow.Failed},
		"its own, and a late report":         {[]wire.Report{doubting(own), whole}, coflow.Failed},
		"its own, and two late reports":      {[]wire.Report{doubting(own), doubting(other), doubting(other)}, coflow.Failed},
		"all, and a late report":             {[]wire.Report{lost, doubting(other), doubting(other)}, coflow.Failed},
		"another tenant's, and then all":     {[]wire.Report{doubting(other), lost}, coflow.Failed},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			l.End(1, coflow.Unknown)
			l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 1, Tenant: own, Weight: 1}})
			l.pass(time.Second)
			for _, r := range c.agents {
				l.restart(0, r)
			}
			l.Seal(l.now, 1, ofHost0)
			for range 40 {
				l.report(0, c.agents[len(c.agents)-1])
				l.pass(50 * time.Millisecond)
			}
			l.want(c.want, map[coflow.State]string{coflow.Failed: forgotten}[c.want])
		})
	}
}
