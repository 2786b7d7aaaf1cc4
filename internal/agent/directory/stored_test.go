package directory

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func entry(h coflow.Host) wire.HostEntry {
	return wire.HostEntry{Host: h, Name: fmt.Sprint("host", h), Address: fmt.Sprintf("10.0.%d.%d:7401", h/256, h%256)}
}

func someHosts(n int) (hosts []wire.HostEntry) {
	for h := range coflow.Host(n) {
		hosts = append(hosts, entry(h))
	}
	return hosts
}

func TestAChangeOfOneHostWritesLittleAndAnyCrashLeavesAWholeList(t *testing.T) {
	const size, changes = 2000, 400
	dice, store, hosts := rand.New(rand.NewPCG(1, 2)), Store{Dir: t.TempDir()}, someHosts(size)
	var saved Differences
	var savedHosts []wire.HostEntry
	var view View
	written, bases := 0, map[string]bool{}
	for n := range changes {
		hosts = slices.Clone(hosts)
		switch i := dice.IntN(len(hosts)); dice.IntN(4) {
		case 0:
			hosts = slices.Delete(hosts, i, i+1)
		case 1:
			hosts = append(hosts, entry(coflow.Host(size+n)))
		default:
			hosts[i].Drained = !hosts[i].Drained
		}
		whole, d, err := store.Split(hosts)
		if err != nil || whole != nil {
			t.Fatal(len(whole), err)
		}
		if n%10 == 0 || d.Base != saved.Base { // The new state is not on the disk yet.
			if got, err := new(Store{Dir: store.Dir}).Join(nil, saved); !slices.Equal(got, savedHosts) {
				t.Fatalf("after change %d, a crash leaves %d hosts of %d (%v)", n, len(got), len(savedHosts), err)
			}
		}
		saved, savedHosts, bases[d.Base] = d, hosts, true
		text, _ := json.Marshal(d)
		written += len(text)
		if err := store.Tidy(); err != nil {
			t.Fatal(err)
		}
		view = view.Next(wire.Directory{Hosts: hosts}, nil)
		want := hosts[dice.IntN(len(hosts))]
		if named, _ := view.Named(want.Name); named != want || view.Host(want.Host) != want {
			t.Fatalf("after change %d, the view has %+v and %+v for %+v", n, named, view.Host(want.Host), want)
		}
	}
	all, _ := json.Marshal(hosts)
	if files, _ := os.ReadDir(store.Dir); len(files) != 1 || len(bases) > 1+changes/maxDifferences || written/changes > len(all)/20 {
		t.Errorf("%d files are left of %d bases, and a change wrote %d bytes of %d", len(files), len(bases), written/changes, len(all))
	}
}

func TestADamagedOrMissingBaseIsAnError(t *testing.T) {
	store := Store{Dir: t.TempDir()}
	_, d, err := store.Split(someHosts(200))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(store.Dir, d.Base)
	for _, harm := range []func() error{func() error { return os.Truncate(path, 0) }, func() error { return os.Remove(path) }} {
		if err := harm(); err != nil {
			t.Fatal(err)
		}
		if hosts, err := store.Join(nil, d); err == nil {
			t.Errorf("it gave %d hosts", len(hosts))
		}
	}
}
