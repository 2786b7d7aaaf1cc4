package declared

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

const example = `
[settings]
slice = 0.2

[limits]
idle_for = "1m"

[tenants."data/etl"]
weight = 3
min = "5Gbps"
cap = "40%"

[racks.r1]
uplink = "250Gbps"
hosts = ["r1-*"]

[owners.users]
spark = "data/etl:background"
`

func newRegistry(t rapid.TB) *registry.Registry {
	r := registry.New()
	_, err := r.Apply(0, registry.Configure{
		Protocol: compat.Newest, Settings: new(coflow.DefaultSettings()),
		Tenants: []registry.Tenant{{Name: "ads", Weight: 2, Tokens: []registry.TokenHash{{1}}}},
		Hosts:   []registry.Host{{Name: "r1-a"}, {ID: 1, Name: "r1-b", Rack: "old"}, {ID: 2, Name: "other", Rack: "old"}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// apply takes the change through the log's encoding, and the registry through a snapshot.
func apply(t rapid.TB, r *registry.Registry, text string, prune bool) ([]string, error) {
	fit := func(s coflow.Settings, tenants []coflow.TenantEntry) error {
		slowest := 25_000 * coflow.Mbps
		for _, h := range r.Setup().Hosts {
			slowest = min(slowest, cmp.Or(h.Capacity, slowest))
		}
		return s.CheckNewBounds(tenants, r.Setup().Settings, r.Setup().TenantEntries(), slowest)
	}
	unfinished := func(tenant coflow.Tenant) int { return int(r.CountsOf(tenant).Active) }
	change := registry.Configure{Revision: r.Setup().Revision}
	outcome, err := Request{[]byte(text), prune, fit, unfinished}.Apply(r.Setup(), &change)
	if err != nil {
		return nil, err
	}
	_, command, err := registry.Decode(registry.Encode(compat.Newest, 0, change))
	if err == nil {
		_, err = r.Apply(0, command)
	}
	if err != nil {
		t.Fatal(err)
	}
	restored, err := registry.Restore(r.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	if lost, _ := Export(r.Setup()).ChangesTo(Export(restored.Setup())); len(lost) > 0 {
		t.Fatalf("a snapshot changes %q", lost)
	}
	return outcome.Changes, nil
}

func TestAFileChangesWhatItSaysAndOnlyOnce(t *testing.T) {
	r := newRegistry(t)
	expect := func(text string, prune bool, want ...string) {
		t.Helper()
		if got, err := apply(t, r, text, prune); err != nil || !slices.Equal(got, want) {
			t.Fatalf("got %v and\n%s\nwant\n%s", err, strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
	}
	expect(example, false,
		"+ limits.idle_for = 1m0s", "+ owners.users.spark = data/etl:background", "- racks.old.hosts.r1-b = true", "+ racks.r1.hosts.r1-a = true",
		"+ racks.r1.hosts.r1-b = true", "+ racks.r1.uplink = 250Gbps", "~ settings.slice = 0.2, was 0.1",
		`+ tenants."data/etl".cap = 40%`, `+ tenants."data/etl".min = 5Gbps`, `+ tenants."data/etl".weight = 3`, "+ tenants.data.weight = 1")
	expect(example, false)
	exported, _ := Export(r.Setup()).Text()
	expect(string(exported), true)
	expect("[tenants.ads]", false, "~ tenants.ads.weight = 1, was 2")
	if ads, _ := r.Setup().TenantNamed("ads"); len(ads.Tokens) != 1 {
		t.Errorf("the tenant is now %+v", ads)
	}
	expect(example, true, "- racks.old.hosts.other = true", "- tenants.ads.weight = 1")
	expect(`[tenants."data/etl"]`+"\nweight = 3\n[racks.r1]", true,
		"- limits.idle_for = 1m0s", "- owners.users.spark = data/etl:background", "- racks.r1.uplink = 250Gbps", "~ settings.slice = 0.1, was 0.2",
		`- tenants."data/etl".cap = 40%`, `- tenants."data/etl".min = 5Gbps`)
}

func TestAnErrorNamesItsLine(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"slice = 0.2", "slice = 0.5", "line 3: settings.slice: slice is 0.5"},
		{"slice = 0.2", "slize = 0.2", "line 3: unknown key"},
		{`"1m"`, `"1ms"`, "line 6: limits.idle_for"},
		{"weight = 3", "weight = 0", `line 8: tenants."data/etl": its weight is 0`},
		{"weight = 3", "weight = ", "line 9: "},
		{`"5Gbps"`, "5", "line 10: "},
		{`"5Gbps"`, `"11Gbps"`, `line 10: tenants."data/etl".min: tenant "data/etl" is promised 44%`},
		{`tenants."data/etl"`, `tenants."a/b/c"`, "line 8: "},
		{`"250Gbps"`, `"fast"`, "line 14: "},
		{"r1-*", "r1-z", "line 15: racks.r1.hosts: there is no host"},
		{"r1-*", "r1-[", "line 15: racks.r1.hosts: "},
		{"[owners.users]", "[racks.r2]\nhosts = ['r1-a']\n[owners.users]", "line 18: racks.r2.hosts: host r1-a is in rack r1 too"},
		{"data/etl:background", "etl", "line 18: owners.users.spark: there would be no tenant"},
		{":background", ":soon", "line 18: owners.users.spark: "},
		{"owners.users", "owners.cgroups", "line 18: owners.cgroups.spark: "},
	} {
		if _, err := apply(t, newRegistry(t), strings.Replace(example, c.old, c.new, 1), false); err == nil || !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %s", c.new, err, c.want)
		}
	}
}
