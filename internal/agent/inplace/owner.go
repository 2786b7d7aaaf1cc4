package inplace

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/netip"
	"os/user"
	"strconv"

	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// An owner is whose a connection is, as far as the host that opened it can tell.
type owner struct {
	Tenant string // perhaps with an urgency; see config.CutUrgency
	// Application is for people to read. It must be the same on all hosts of a job, whose traffic it makes one source.
	Application string
}

// owners holds the operator's rules for finding an owner.
type owners struct {
	pods          map[netip.Addr]owner // Kubernetes has told of these.
	cgroups       cgroupOwners
	users         map[uint32]owner
	defaultTenant string
}

func newOwners(p config.InPlace, log *slog.Logger) owners {
	o := owners{users: map[uint32]owner{}, defaultTenant: p.DefaultTenant}
	o.cgroups.outdated = make(chan struct{}, 1)
	for name, tenant := range p.Users {
		id := name
		if known, err := user.Lookup(name); err == nil {
			id = known.Uid
		}
		number, err := strconv.ParseUint(id, 10, 32)
		if err != nil {
			log.Warn("in_place.users names a user that is not in /etc/passwd; give its number", "user", name)
			continue
		}
		o.users[uint32(number)] = owner{Tenant: tenant, Application: "user " + name}
	}
	return o
}

// owner goes by the first rule that fits.
func (c *connection) owner() owner {
	o := &c.service.owners
	if c.goesByPod() {
		return cmp.Or(o.pods[c.Local.Addr()], owner{Tenant: o.defaultTenant, Application: "unknown pods"})
	}
	return cmp.Or(o.cgroups.of(c.Cgroup()), o.users[c.User()], owner{Tenant: o.defaultTenant, Application: fmt.Sprint("user ", c.User())})
}
