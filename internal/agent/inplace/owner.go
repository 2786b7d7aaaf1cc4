package inplace

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/netip"
	"os/user"
	"slices"
	"strconv"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/kube"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// An owner is whose a connection is, as far as the host that opened it can tell.
type owner struct {
	Tenant string // perhaps with an urgency; see config.CutUrgency
	// Application is for people to read. It must be the same on all hosts of a job, whose traffic it makes one source.
	Application string
}

// owners holds the operator's rules for finding an owner.
type owners struct {
	policy  []coflow.OwnerRule // the cluster's, as of the last look
	rules   config.InPlace     // the agent's own, with those added
	pods    map[netip.Addr]kube.Pod
	cgroups cgroupOwners
	users   map[uint32]owner
}

func newOwners(p config.InPlace, log *slog.Logger) owners {
	return owners{rules: p, users: findUsers(p, log), cgroups: cgroupOwners{outdated: make(chan struct{}, 1)}}
}

func findUsers(p config.InPlace, log *slog.Logger) map[uint32]owner {
	users := map[uint32]owner{}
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
		users[uint32(number)] = owner{Tenant: tenant, Application: "user " + name}
	}
	return users
}

// followPolicy moves connections to their new owners once the cluster's rules have changed. Its calls must not overlap, and it
// must not be called with the agent's lock, since it may read files.
func (s *Service) followPolicy() {
	policy := s.agent.OwnerRules()
	if slices.Equal(policy, s.owners.policy) {
		return
	}
	rules := s.node.InPlace.WithOwners(policy)
	users := findUsers(rules, s.log)
	s.agent.WithLock(func() {
		s.owners.policy, s.owners.rules, s.owners.users = policy, rules, users
		for _, c := range s.byNumber {
			if cl := c.current(); cl != nil && cl.isUnclaimed() {
				c.followTenant()
				c.update()
			}
		}
	})
	clock.Wake(s.owners.cgroups.outdated)
}

func (c *connection) owner() owner {
	return c.service.owners.of(c.Pod != nil, c.Local.Addr(), c.Cgroup(), c.User())
}

// of finds a socket's owner by the first rule that fits.
func (o *owners) of(inPod bool, local netip.Addr, cgroup uint64, user uint32) owner {
	if pod, known := o.pods[local]; o.goesByPod(inPod) && known {
		return ownerOfPod(pod, o.rules)
	} else if o.goesByPod(inPod) {
		return owner{Tenant: o.rules.DefaultTenant, Application: "unknown pods"}
	}
	return cmp.Or(o.cgroups.of(cgroup), o.users[user], owner{Tenant: o.rules.DefaultTenant, Application: fmt.Sprint("user ", user)})
}
