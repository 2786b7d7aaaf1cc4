package doctor

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// drift names what the cluster's file says in vain, since only a new cluster takes its settings and tenants from there. A key at its
// default was most likely never chosen. A joined host's file lists no tenants, and only has the settings of the day that it joined.
func (e *examination) drift() {
	if e.Config == nil || len(e.Config.Tenants) == 0 || e.status.GetSettings() == nil {
		return
	}
	var ignored []string
	compare := func(key string, file, usual, cluster any) {
		if file != usual && file != cluster {
			ignored = append(ignored, fmt.Sprintf("%s is %v there, and %v in the cluster", key, file, cluster))
		}
	}
	file, usual, s := e.Config.Settings.Core(), coflow.DefaultSettings(), e.status.Settings
	compare("settings.slice", file.Slice, usual.Slice, s.GetSlice())
	compare("settings.scale", file.Scale, usual.Scale, s.GetScale())
	compare("settings.lease", file.Lease, usual.Lease, s.GetLease().AsDuration())
	compare("settings.share_lag", file.Lag(), usual.Lag(), s.GetShareLag().AsDuration())
	compare("settings.policy", file.Policy.String(), usual.Policy.String(), s.GetPolicy())
	for _, t := range e.status.Tenants { // With a tenant's token that is only its own.
		if i := slices.IndexFunc(e.Config.Tenants, func(own config.Tenant) bool { return own.Name == t.Name }); i >= 0 {
			own := e.Config.Tenants[i]
			compare("the weight of "+t.Name, own.Weight, 1.0, t.Weight)
			compare("the min of "+t.Name, own.Min.String(), "0", portRate(t.Min).String())
			compare("the cap of "+t.Name, own.Cap.String(), "0", portRate(t.Cap).String())
		}
	}
	if len(ignored) > 0 {
		e.addFinding("settings", Warning, "the cluster ignores what its file says once it has been formed: %s. Change the cluster with 'shufflefair apply', and the file to match",
			strings.Join(ignored, "; "))
	}
}

func portRate(p *apiv1.PortRate) config.PortRate {
	return config.PortRate{Rate: coflow.Rate(p.GetMbps()) * coflow.Mbps, Part: p.GetPart()}
}
