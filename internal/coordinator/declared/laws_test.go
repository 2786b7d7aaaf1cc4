package declared

// The laws hold for random clusters and files. -rapid.checks says for how many.

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// drawFile names hosts in each rack. A rack without them keeps the hosts that have put themselves there.
func drawFile(t *rapid.T) string {
	var file strings.Builder
	maybe := func(key string, values ...string) {
		if value := rapid.SampledFrom(append([]string{""}, values...)).Draw(t, key); value != "" {
			fmt.Fprintf(&file, "%s = %s\n", key, value)
		}
	}
	maybe("external", `["10.0.0.0/8:443"]`, `["10.0.0.0/8:443", "192.0.2.7"]`)
	file.WriteString("[settings]\n")
	maybe("mode", `"observe"`, `"enforce"`)
	maybe("slice", "0.1", "0.2")
	maybe("share_lag", `"2s"`, `"0s"`)
	file.WriteString("[limits]\n")
	maybe("tenant_active", "0", "7")
	maybe("idle_for", `"1m"`)
	var tenants []string
	for _, name := range []string{"0s", "ads", "data", "data/etl", "data/ml"} {
		if rapid.Bool().Draw(t, name) {
			tenants = append(tenants, `"`+name+`"`)
			fmt.Fprintf(&file, "[tenants.%q]\n", name)
			maybe("weight", "2", "0.5")
			maybe("min", `"10%"`, `"5Gbps"`)
			maybe("cap", `"50%"`, `"20Gbps"`)
			maybe("max_active", "3")
		}
	}
	for rack, hosts := range [][]string{{"[]", `["r1-a"]`, `["r1-*"]`}, {"[]", `["other*"]`}} {
		if rapid.Bool().Draw(t, "rack") {
			fmt.Fprintf(&file, "[racks.r%d]\nhosts = %s\n", rack, rapid.SampledFrom(hosts).Draw(t, "hosts"))
			maybe("uplink", `"100Gbps"`, `"40Gbps"`)
		}
	}
	file.WriteString("[owners.users]\n")
	maybe("spark", tenants...)
	maybe("flink", tenants...)
	return file.String()
}

func configure(t *rapid.T, r *registry.Registry, change registry.Configure) {
	change.Revision = r.Setup().Revision
	if _, err := r.Apply(0, change); err != nil {
		t.Fatal(err)
	}
}

// drift applies some files, which may be refused, and moves hosts as their operator would.
func drift(t *rapid.T, r *registry.Registry) {
	for range rapid.IntRange(0, 3).Draw(t, "files") {
		apply(t, r, drawFile(t), rapid.Bool().Draw(t, "prune"))
		h := rapid.SampledFrom(r.Setup().Hosts).Draw(t, "host")
		h.Rack = rapid.SampledFrom([]string{"", "r0", "r1", "old"}).Draw(t, "its rack")
		h.Mode = rapid.SampledFrom([]coflow.Mode{0, coflow.Observe, coflow.Enforce}).Draw(t, "its mode")
		configure(t, r, registry.Configure{Hosts: []registry.Host{h}})
	}
}

func exported(t *rapid.T, r *registry.Registry) string {
	text, err := Export(r.Setup()).Text()
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// policyOf reads the setup itself, so that no value can hide by being left out of the export.
func policyOf(s *registry.Setup) map[string]any {
	settings := s.Settings
	settings.Mode = max(settings.Mode, coflow.Enforce)
	policy := map[string]any{"settings": settings, "limits": s.Limits, "uplinks": s.UplinksByRack(), "owners": fmt.Sprint(s.Owners)}
	for _, tenant := range s.Tenants {
		tenant.ID, tenant.Tokens = 0, nil
		policy["tenant "+tenant.Name] = tenant
	}
	for _, h := range s.Hosts {
		policy["host "+h.Name] = h.Rack
	}
	return policy
}

// ZO10 and ZO6.
func TestAnExportLeadsBackFromAnyLaterState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRegistry(t)
		drift(t, r)
		file, then := exported(t, r), policyOf(r.Setup())
		drift(t, r)
		if rapid.Bool().Draw(t, "a host leaves") {
			configure(t, r, registry.Configure{RemoveHosts: []coflow.Host{2}})
			delete(then, "host other")
		}
		if _, err := apply(t, r, file, true); err != nil || !reflect.DeepEqual(policyOf(r.Setup()), then) {
			t.Fatalf("%s\ngives %v and\n%v\nwant\n%v", file, err, policyOf(r.Setup()), then)
		}
	})
}

// ZO24.
func TestAWholeFileGivesTheSamePolicyOnAnyCluster(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fresh, used, file := newRegistry(t), newRegistry(t), drawFile(t)
		drift(t, used)
		_, freshErr := apply(t, fresh, file, true)
		_, usedErr := apply(t, used, file, true)
		if (freshErr == nil) != (usedErr == nil) || freshErr == nil && !reflect.DeepEqual(policyOf(fresh.Setup()), policyOf(used.Setup())) {
			t.Fatalf("%s\ngives %v and\n%v\non a new cluster, and %v and\n%v\non a used one", file, freshErr, policyOf(fresh.Setup()), usedErr, policyOf(used.Setup()))
		}
	})
}

// ZO12 and ZO14. The helper apply fails the test if the log refuses a change that a dry run would pass.
func TestTheLinesAreJustWhatAFileChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRegistry(t)
		if rapid.Bool().Draw(t, "ads has a coflow") {
			if _, err := r.Apply(0, registry.Register{Name: "nightly"}); err != nil {
				t.Fatal(err)
			}
		}
		drift(t, r)
		before, file, prune := r.Setup(), drawFile(t), rapid.Bool().Draw(t, "prune")
		lines, err := apply(t, r, file, prune)
		if err != nil {
			if errors.Is(err, registry.ErrConflict) && !strings.Contains(err.Error(), "tenant ads") {
				t.Fatalf("the error does not name the tenant: %v", err)
			}
			return
		}
		hasChanged := !reflect.DeepEqual(policyOf(before), policyOf(r.Setup()))
		if hasChanged != (len(lines) > 0) {
			t.Fatalf("%s\nprints %q, and turns\n%v\ninto\n%v", file, lines, policyOf(before), policyOf(r.Setup()))
		}
		for i, h := range before.Hosts {
			if said := slices.Contains(lines, fmt.Sprintf("- hosts.%s.mode = %v", h.Name, h.Mode)); said != (r.Setup().Hosts[i].Mode != h.Mode) {
				t.Fatalf("%s\nprints %q, and turns %+v into %+v", file, lines, h, r.Setup().Hosts[i])
			}
		}
		if again, err := apply(t, r, file, prune); err != nil || len(again) > 0 {
			t.Fatalf("a second time, %s\ngives %q and %v", file, again, err)
		}
	})
}

// ZO9.
func TestAFileIsRefusedOnlyForWhatItChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRegistry(t)
		drift(t, r)
		configure(t, r, registry.Configure{Hosts: []registry.Host{{ID: 3, Name: "slow", Capacity: 1000 * coflow.Mbps}}})
		for _, file := range []string{exported(t, r), "settings.mode = 'observe'", "limits.idle_for = '20m'", "tenants.new.cap = '1%'", "settings.slice = 0.05"} {
			if _, err := apply(t, r, file, false); err != nil {
				t.Fatalf("%s\nis refused: %v", file, err)
			}
		}
		if _, err := apply(t, r, "tenants.greedy.min = '1Gbps'", false); err == nil {
			t.Fatal("a minimum of the whole slow port is taken")
		}
	})
}

// ZO11.
func TestAFileThatSaysNothingPrunesNothing(t *testing.T) {
	for _, file := range []string{"", "\r\n", "# The export has failed.\n"} {
		if lines, err := apply(t, newRegistry(t), file, true); err == nil {
			t.Errorf("%q gives %q", file, lines)
		}
	}
}

// ZG9.
func TestNoFileLeadsToAPolicyThatIsTooLongToApply(t *testing.T) {
	r := newRegistry(t)
	for part := range 3 {
		file := []string{"[owners.users]"}
		for i := range 2000 {
			file = append(file, fmt.Sprintf("%s-%d-%d = 'ads'", strings.Repeat("u", 200), part, i))
		}
		if _, err := apply(t, r, strings.Join(file, "\n"), false); (err == nil) != (part < 2) {
			t.Errorf("file %d gives %v", part, err)
		}
	}
}

// ZO6.
func TestARackHasJustTheHostsThatItLists(t *testing.T) {
	r := newRegistry(t)
	for _, c := range []struct {
		file string
		want []string
	}{
		{"[racks.old]", nil},
		{"racks.old.hosts = ['other']", []string{"- racks.old.hosts.r1-b = true"}},
		{"racks.old.hosts = []", []string{"- racks.old.hosts.other = true"}},
	} {
		if lines, err := apply(t, r, c.file, false); err != nil || !slices.Equal(lines, c.want) {
			t.Errorf("%s gives %q and %v, want %q", c.file, lines, err, c.want)
		}
	}
}
