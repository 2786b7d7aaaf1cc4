package inplace

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/kube"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func TestAPodsTenantGoesByTheOperatorsRule(t *testing.T) {
	pod := kube.Pod{Namespace: "prod", ServiceAccount: "spark", Controller: "nightly", Labels: map[string]string{"team": "ads"}}
	for _, c := range []struct {
		rule    string
		renamed map[string]string
		want    string
	}{
		{config.ByNamespace, nil, "prod"},
		{config.ByNamespace, map[string]string{"prod": "etl"}, "etl"},
		{config.ByServiceAccount, map[string]string{"prod/spark": "etl", "spark": "ads"}, "etl"},
		{"label:team", nil, "ads"},
		{"label:absent", nil, "other"},
	} {
		got := ownerOfPod(pod, config.InPlace{PodTenant: c.rule, PodTenants: c.renamed, DefaultTenant: "other"})
		if want := (owner{Tenant: c.want, Application: "prod/nightly"}); got != want {
			t.Errorf("by %s and %v the owner is %+v, want %+v", c.rule, c.renamed, got, want)
		}
	}
}
