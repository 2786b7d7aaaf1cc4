package plan

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// closures has, for each tenant, the latest Arrival among its coflows that have ended in this term. Every host
// is told with its next lease, and then asks before it serves such a tenant's older coflows. See doubt.go in package host.
type closures struct {
	all     []closure // by version
	version uint64
}

type closure struct {
	wire.Closed
	version uint64
}

func (c *closures) note(t coflow.Ticket) {
	if i := slices.IndexFunc(c.all, func(old closure) bool { return old.Tenant == t.Tenant }); i >= 0 {
		if c.all[i].UpTo >= t.Order() {
			return
		}
		c.all = slices.Delete(c.all, i, i+1)
	}
	c.version++
	c.all = append(c.all, closure{wire.Closed{Tenant: t.Tenant, UpTo: t.Order()}, c.version})
}

// appendNewer appends what has changed since a version.
func (c *closures) appendNewer(news []wire.Closed, version uint64) []wire.Closed {
	for i := len(c.all) - 1; i >= 0 && c.all[i].version > version; i-- {
		news = append(news, c.all[i].Closed)
	}
	return news
}
