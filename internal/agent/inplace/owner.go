package inplace

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"os/user"
	"slices"
	"strconv"
	"time"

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
	// IsGuess says that the answer may change once something has been looked up. A guess is scheduled, but not billed.
	IsGuess bool
}

// An opener is what the kernel knows of whose a socket is.
type opener struct {
	Pod    netip.Addr `json:",omitzero"` // its address, if it is a pod's
	Cgroup uint64
	User   uint32
}

func openerOf(inPod bool, local netip.Addr, cgroup uint64, user uint32) opener {
	if !inPod {
		local = netip.Addr{}
	}
	return opener{local, cgroup, user}
}

// usersFile is where the users' names are looked up.
const usersFile = "/etc/passwd"

// owners holds the operator's rules for finding an owner.
type owners struct {
	policy  []coflow.OwnerRule // the cluster's, as of the last look
	rules   config.InPlace     // the agent's own, with those added
	pods    map[netip.Addr]kube.Pod
	cgroups cgroupOwners
	users   map[uint32]owner
	usersAt time.Time // The file of users was last changed then, as of the last look.
}

func newOwners(p config.InPlace, log *slog.Logger) owners {
	return owners{rules: p, usersAt: usersChangedAt(), users: findUsers(log, p.Users), cgroups: cgroupOwners{outdated: make(chan struct{}, 1)}}
}

func usersChangedAt() (at time.Time) {
	if info, err := os.Stat(usersFile); err == nil {
		at = info.ModTime()
	}
	return at
}

// findUsers compares users by number, however they are spelt. A later map overrides an earlier one, and within one a name overrides a number.
func findUsers(log *slog.Logger, tenants ...map[string]string) map[uint32]owner {
	users := map[uint32]owner{}
	for _, byName := range tenants {
		for _, name := range slices.Sorted(maps.Keys(byName)) {
			id := name
			if known, err := user.Lookup(name); err == nil {
				id = known.Uid
			}
			number, err := strconv.ParseUint(id, 10, 32)
			if err != nil {
				log.Warn("a rule of owners names a user that is not in /etc/passwd, and applies only once it is; give its number", "user", name)
				continue
			}
			users[uint32(number)] = owner{Tenant: byName[name], Application: "user " + name}
		}
	}
	return users
}

// followPolicy moves connections to their new owners once the cluster's rules or the host's users have changed. Its calls must not
// overlap, and it must not be called with the agent's lock, since it may read files.
func (s *Service) followPolicy() {
	policy, usersAt := s.agent.OwnerRules(), usersChangedAt()
	if isSame(policy, s.owners.policy) && usersAt.Equal(s.owners.usersAt) {
		return
	} else if slices.Equal(policy, s.owners.policy) && usersAt.Equal(s.owners.usersAt) {
		s.agent.WithLock(func() { s.owners.policy = policy })
		return
	}
	s.owners.usersAt = usersAt
	rules := s.node.InPlace.WithOwners(policy)
	s.followRemovedCgroups(rules.Cgroups)
	users := findUsers(s.log, s.node.InPlace.Users, config.PolicyOwnersOf(policy).Users)
	s.agent.WithLock(func() {
		if !maps.Equal(rules.Cgroups, s.owners.rules.Cgroups) {
			s.owners.cgroups.searchedTo = 0
		}
		s.owners.policy, s.owners.rules, s.owners.users = policy, rules, users
		s.floorCaps.lookAt = 0
		for _, c := range s.byNumber {
			if cl := c.current(); cl != nil && cl.isUnclaimed() {
				c.followTenant()
				c.update()
			}
		}
	})
	clock.Wake(s.owners.cgroups.outdated)
}

// isSame reports whether two slices are one, which costs less than to compare their rules.
func isSame(a, b []coflow.OwnerRule) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

func (c *connection) opener() opener {
	return openerOf(c.Pod != nil, c.Local.Addr(), c.Cgroup(), c.User())
}

func (s *Service) ownerOf(who opener) owner {
	o := s.owners.of(who)
	o.IsGuess = o.IsGuess || !s.locked.KnowsTenants() || !isSame(s.locked.OwnerRules(), s.owners.policy)
	return o
}

// of finds a socket's owner by the first rule that fits.
func (o *owners) of(who opener) owner {
	if o.isUnknownPod(who) {
		return owner{Tenant: o.rules.DefaultTenant, Application: "unknown pods", IsGuess: true}
	} else if o.goesByPod(who.Pod.IsValid()) {
		return ownerOfPod(o.pods[who.Pod], o.rules)
	}
	found := cmp.Or(o.cgroups.of(who.Cgroup), o.users[who.User], owner{Tenant: o.rules.DefaultTenant, Application: fmt.Sprint("user ", who.User)})
	found.IsGuess = len(o.rules.Cgroups) > 0 && who.Cgroup > o.cgroups.searchedTo
	return found
}
