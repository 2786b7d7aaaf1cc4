package cursor

import "github.com/shufflefair/shufflefair/internal/coflow"

// A Place lies between two bytes of one direction of a connection. TCP's sequence numbers wrap around every 4 GB, so it
// also says roughly how many bytes have come before. Both hosts' kernels, and all their agents, measure it alike.
type Place struct {
	Seq   uint32
	Total int64 // This may be wrong by up to 1 GB.
}

// Places has one for each direction. The index is a coflow.Side.
type Places [2]Place

// Since is exactly how far p lies beyond q, however far that is. It is negative if p comes first.
func (p Place) Since(q Place) coflow.Bytes {
	about := p.Total - q.Total
	return coflow.Bytes(about + int64(int32(p.Seq-q.Seq-uint32(about))))
}

// Plus moves p by n bytes.
func (p Place) Plus(n coflow.Bytes) Place { return Place{p.Seq + uint32(n), p.Total + int64(n)} }

// Nearest returns the place with a sequence number that lies within 2 GB of p.
func (p Place) Nearest(seq uint32) Place { return p.Plus(coflow.Bytes(int32(seq - p.Seq))) }

func earlier(p, q Place) Place {
	if q.Since(p) < 0 {
		return q
	}
	return p
}

func later(p, q Place) Place {
	if q.Since(p) > 0 {
		return q
	}
	return p
}
