//go:build linux

package members

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// D37. Between two restores, hosts and tenants get numbers that are far ahead of the clock, as after it has been set back.
func TestASecondRestoreGivesNoNumberTwice(t *testing.T) { restoreTwice(t, false) }

// D60. They are made as fast as the leader allows, and the second restore is on a machine that has no trace of the first.
func TestASecondRestoreOnANewMachineGivesNoNumberTwice(t *testing.T) {
	restoreTwice(t, true)
}

func restoreTwice(t *testing.T, newMachine bool) {
	s := newSite(t, 1, 0)
	s.start("c0")
	s.awaitHealth(1)
	backup := filepath.Join(s.dir, "backup")
	s.run("backup", backup)
	var admin apiv1.AdminServiceClient
	restore := func() {
		s.kill("c0")
		s.must(os.RemoveAll(s.disk("c0")))
		if newMachine {
			s.must(os.RemoveAll(filepath.Join(s.home("c0"), "numbers")))
		}
		s.run("restore", backup, "--yes", "--config", s.config("c0"))
		s.start("c0")
		s.awaitHealth(1)
		admin = s.connect("admin").Admin()
	}
	var made int
	create := func() (host, tenant uint64) {
		made++
		name := fmt.Sprint("n", made)
		h, err := admin.PutHost(s.within(10*time.Second), &apiv1.PutHostRequest{Name: name, Address: new(name + ":7403")})
		s.must(err)
		n, err := admin.PutTenant(s.within(10*time.Second), &apiv1.PutTenantRequest{Name: name})
		s.must(err)
		return uint64(h.Host.Id), uint64(n.Tenant.Id)
	}
	if !newMachine {
		note := fmt.Appendf(nil, "Hosts have had numbers below %d, and tenants below %[1]d.\n", replica.Era()+600)
		s.must(os.WriteFile(filepath.Join(s.home("c0"), "numbers"), note, 0o644))
	}
	restore()
	var lastHost, lastTenant uint64
	for min(lastHost, lastTenant) < replica.Era()+60 && (made < 6 || max(lastHost, lastTenant) >= replica.Era()) {
		lastHost, lastTenant = create()
	}
	restore()
	if host, tenant := create(); host <= lastHost || tenant <= lastTenant {
		t.Errorf("the new host is %d and the new tenant %d, although their numbers had reached %d and %d", host, tenant, lastHost, lastTenant)
	}
}
