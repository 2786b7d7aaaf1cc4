package runbench

import (
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

func TestHostsThatPlayApartCanUsePlainTCP(t *testing.T) {
	t.Parallel()
	x := trial(t, time.Second)
	out := t.TempDir()
	c := cluster.ForTest(t, cluster.Options{Hosts: 3})
	var hosts errgroup.Group
	for h := range 3 {
		seat := Participant{Host: cluster.HostName(h), PlainTCP: "reno", Out: filepath.Join(out, cluster.HostName(h))}
		hosts.Go(func() error {
			_, err := Join(t.Context(), x, Site{Admin: c.Admin, Config: c.Config}, seat)
			return err
		})
	}
	if err := hosts.Wait(); err != nil {
		t.Fatal(err)
	}
	r := must(Merge(out, must(LoadParts(out)), x.Workload, nil))
	var all coflow.Bytes
	for _, cf := range x.Workload.Coflows {
		all += cf.Bytes()
	}
	if r.Err() != nil || all == 0 || r.Verified < all || r.Policy != "tcp-reno" {
		t.Errorf("%v under %s, with %d of %d bytes checked", r.Err(), r.Policy, r.Verified, all)
	}
	checkTimeTable(t, r)
}
