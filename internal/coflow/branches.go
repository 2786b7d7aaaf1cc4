package coflow

import "slices"

// A cluster that is restored forgets some of the hosts and tenants that it has numbered, while their certificates and
// tickets live on. It goes on numbering from its clock, but a wrong clock can repeat a number. So each loss of history
// begins a branch with a random name. Certificates and tickets carry the branch on which their number was given out, and
// hold only if the cluster's own history has that number on that branch.

// A Branch names the history of a cluster from one loss to the next. That before the first loss is 0.
type Branch uint64

// A Fork is the start of a branch.
type Fork struct {
	Branch      Branch
	FirstHost   Host // the lowest number that it can have given out
	FirstTenant Tenant
}

// Forks are those that lead to the present, oldest first. Their numbers never fall.
type Forks []Fork

// OfHost returns the branch on which a host's number was given out, or will be.
func (forks Forks) OfHost(h Host) Branch {
	return forks.last(func(f Fork) bool { return f.FirstHost <= h })
}

// OfTenant is like OfHost.
func (forks Forks) OfTenant(t Tenant) Branch {
	return forks.last(func(f Fork) bool { return f.FirstTenant <= t })
}

func (forks Forks) last(covers func(Fork) bool) Branch {
	for _, f := range slices.Backward(forks) {
		if covers(f) {
			return f.Branch
		}
	}
	return 0
}
