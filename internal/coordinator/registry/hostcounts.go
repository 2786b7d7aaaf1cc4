package registry

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// hostCounts say how many of a tenant's active coflows have stated each host. They are kept in pages, by the high bits of the
// host's number, for the sake of the cache.
type hostCounts map[coflow.Host]*[hostsPerPage]int32

const hostsPerPage = 512

func (n hostCounts) of(h coflow.Host) int {
	if page := n[h/hostsPerPage]; page != nil {
		return int(page[h%hostsPerPage])
	}
	return 0
}

// add returns how many more of some sorted hosts are full.
func (n hostCounts) add(hosts []coflow.Host, change int) (fuller int) {
	var page *[hostsPerPage]int32
	for i, h := range hosts {
		if i == 0 || h/hostsPerPage != hosts[i-1]/hostsPerPage {
			page = n[h/hostsPerPage]
		}
		if page == nil {
			page = new([hostsPerPage]int32)
			n[h/hostsPerPage] = page
		}
		was := page[h%hostsPerPage]
		page[h%hostsPerPage] += int32(change)
		if max(was, was+int32(change)) == maxActivePerHost {
			fuller += change
		}
	}
	return fuller
}

// countHosts follows a change of a.active. Most tenants have too few active coflows to fill a host, and need no counts.
func (a *tenantState) countHosts(c *record, change int) {
	switch {
	case a.active < maxActivePerHost/2:
		a.activeOn = nil
	case a.activeOn != nil:
		a.fullHosts += a.activeOn.add(c.live.hosts, change)
	case a.active >= maxActivePerHost:
		a.activeOn = hostCounts{}
		for _, c := range a.unfinished {
			if c.State == coflow.Active {
				a.fullHosts += a.activeOn.add(c.live.hosts, +1)
			}
		}
	}
}

// fillsAny reports whether the tenant has maxActivePerHost on any of some hosts.
func (a *tenantState) fillsAny(hosts []coflow.Host) bool {
	return a.fullHosts > 0 && slices.ContainsFunc(hosts, func(h coflow.Host) bool { return a.activeOn.of(h) >= maxActivePerHost })
}
