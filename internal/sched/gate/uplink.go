package gate

import "github.com/shufflefair/shufflefair/internal/coflow"

// A rack's ports have no gate. Each host of the rack keeps a tenant's account there for its own flows, beside the account of
// its own port: bytes within the rack do not pay what is owed on the uplink, and the share there may be far smaller.

// BoundShare says that a flow crosses an uplink, on which it is due no more than some rate. 0 says that it does not.
func (f *Flow) BoundShare(most coflow.Rate) { f.bound = most }

// pay takes bytes off the deficits of a flow's tenant.
func (f *Flow) pay(bytes float64) {
	t := f.coflow.tenant
	t.deficit -= bytes
	if f.bound > 0 {
		t.uplinkDeficit -= bytes
	}
}

// behindOnUplink is part of a deal. It returns how many bytes the slice must serve of the tenant's flows across the uplink.
func (g *Gate) behindOnUplink(t *tenant) float64 {
	var share, recent coflow.Rate
	for _, f := range t.backlog {
		if f.bound > 0 {
			share += g.share(f)
			recent += g.recentShare(f)
		}
	}
	t.uplinkDeficit = max(t.uplinkDeficit, 0)
	if share > 0 {
		t.uplinkDeficit = min(t.uplinkDeficit, float64(recent.Over(sliceMemory)+g.bulkFrame))
	}
	if t.uplinkDeficit <= float64(share.Over(sliceGrace)) {
		return 0
	}
	return t.uplinkDeficit
}
