package declared

import (
	"slices"
	"strings"
	"testing"
)

func TestExternalServersAreAppliedExportedAndPruned(t *testing.T) {
	r := newRegistry(t)
	const rest = "\n[tenants.ads]\nweight = 2\n[racks.old]\n[owners.users]\nspark = 'ads'"
	if _, err := apply(t, r, rest, false); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		text  string
		prune bool
		want  []string
	}{
		{"external = ['10.9.0.0/16:443', '10.9.0.0/16:443']", false, []string{`+ external."10.9.0.0/16:443" = true`}},
		{"external = ['10.8.0.1:80']", false, []string{`+ external."10.8.0.1/32:80" = true`}},
		{rest, false, nil},
		{"external = ['10.8.0.1:80']" + rest, true, []string{`- external."10.9.0.0/16:443" = true`}},
	} {
		if got, err := apply(t, r, step.text, step.prune); err != nil || !slices.Equal(got, step.want) {
			t.Fatalf("%q changes %q (%v), want %q", step.text, got, err, step.want)
		}
		exported, _ := Export(r.Setup()).Text()
		if got, err := apply(t, r, string(exported), true); err != nil || len(got) > 0 {
			t.Fatalf("its export changes %q (%v):\n%s", got, err, exported)
		}
	}
	if _, err := apply(t, r, "\nexternal = ['s3.example.com:443']", false); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("a name gives %v", err)
	}
	if _, err := apply(t, r, "external = '10.8.0.1:80'", false); err == nil || !strings.Contains(err.Error(), "must be a list") {
		t.Errorf("an entry without its list gives %v", err)
	}
}
