package agent

import "github.com/shufflefair/shufflefair/internal/coflow"

// MarkLink implements host.Marker.
func (s *shell) MarkLink(peer coflow.Host, dscp uint8) {
	l := s.links.get(coflow.Egress, peer)
	if !l.isUp() {
		return
	}
	l.conn.SetDSCP(dscp)
	for _, stripe := range l.outlets {
		stripe.Conn.SetDSCP(dscp)
	}
}
