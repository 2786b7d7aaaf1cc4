package control

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func drawDirectory(t *rapid.T) (d wire.Directory) {
	if rapid.Bool().Draw(t, "has members") {
		d.Members = []string{"a", "b"}
	}
	if rapid.Bool().Draw(t, "has a tenant") {
		d.Tenants = []wire.TenantEntry{{Name: rapid.SampledFrom([]string{"ads", "etl"}).Draw(t, "tenant")}}
	}
	if rapid.Bool().Draw(t, "has tokens") {
		d.RevokedTokens, d.StandIns = []uint64{1}, []uint64{2}
	}
	for _, h := range slices.Sorted(slices.Values(rapid.SliceOfDistinct(rapid.Uint32Max(5*hostsPerPage), rapid.ID).Draw(t, "hosts"))) {
		d.Hosts = append(d.Hosts, wire.HostEntry{Host: coflow.Host(h), Drained: rapid.Bool().Draw(t, "drained")})
	}
	return d
}

func pagesBetween(from, to wire.Directory) (pages []wire.Page) {
	frames := wire.NewFrameReader(bytes.NewReader(paginate(to).appendChanges(nil, paginate(from).digests)), maxBody)
	for {
		var page wire.Page
		if _, body, err := frames.Next(); err != nil || page.Decode(body) != nil {
			return pages
		}
		pages = append(pages, page)
	}
}

func TestChangesTurnAnyDirectoryIntoAnyOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		from := drawDirectory(t)
		to := drawDirectory(t)
		got, err := directoryCopy{from, paginate(from).digests}.with(pagesBetween(from, to))
		if want := (directoryCopy{to, paginate(to).digests}); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v, error %v", got, want, err)
		}
	})
}

func TestOneChangeAmongTenThousandHostsSendsOnePage(t *testing.T) {
	var from wire.Directory
	for h := range coflow.Host(10_000) {
		from.Hosts = append(from.Hosts, wire.HostEntry{Host: h, Name: "host"})
	}
	to := wire.Directory{Hosts: slices.Clone(from.Hosts)}
	to.Hosts[4321].Drained = true
	if pages := pagesBetween(from, to); len(pages) != 1 || !pages[0].Last {
		t.Errorf("sent %d pages", len(pages))
	}
}

func TestAChangeOfAHostSendsNoTenant(t *testing.T) {
	from := wire.Directory{Hosts: []wire.HostEntry{{Name: "host"}}, Signature: "old"}
	for n := range coflow.Tenant(1000) {
		from.Tenants = append(from.Tenants, wire.TenantEntry{Tenant: n, Name: "tenant", Weight: 1})
	}
	to := from
	to.Hosts, to.Signature = []wire.HostEntry{{Name: "host", Drained: true}}, "new"
	if sent := len(paginate(to).appendChanges(nil, paginate(from).digests)); sent > 200 {
		t.Errorf("sent %d bytes", sent)
	}
}
