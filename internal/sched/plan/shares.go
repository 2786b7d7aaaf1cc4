package plan

import (
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// addShares leaves out tenants that the cluster does not have, which bounds the map.
func (s *hostShard) addShares(gains []wire.Share) {
	for _, gain := range gains {
		sum, known := s.shares[gain.Tenant]
		if !known && s.planner.weights[gain.Tenant] == 0 {
			continue
		}
		if s.shares == nil {
			s.shares = map[coflow.Tenant]wire.Share{}
		}
		s.shares[gain.Tenant] = wire.Share{
			Tenant: gain.Tenant, Entitled: addBytes(sum.Entitled, max(gain.Entitled, 0)), Received: addBytes(sum.Received, max(gain.Received, 0)),
			AtCap: sum.AtCap + min(max(gain.AtCap, 0), time.Hour),
		}
	}
}

// TakeShares returns what tenants have received and been entitled to since the last call. A tenant may be listed many times.
func (p *Planner) TakeShares() (gains []wire.Share) {
	for _, s := range p.hostShards {
		gains = slices.AppendSeq(gains, maps.Values(s.shares))
		clear(s.shares)
	}
	return gains
}
