package counts

import (
	"math/rand/v2"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Flow is one flow's part in a watermark. The zero value has counted nothing.
type Flow struct {
	reached   coflow.Bytes
	watermark *watermark    // nil until it is needed
	sink      wire.Sink     // of the shared watermark
	shared    coflow.FlowID // for a tunnel's flow, the number of its watermark; 0 if an earlier agent had that
	entered   bool          // It is a flow of a tunnel whose entrance is this agent.
}

// An End says which end of which flow this host has.
type End struct {
	Coflow *Coflow
	Key    coflow.FlowKey
	Peer   coflow.Host
	Side   coflow.Side
}

// Reached is how many of the flow's bytes are known to have been sent.
func (f *Flow) Reached() coflow.Bytes { return f.reached }

// Received counts bytes of a stream that have just arrived towards the host's sum.
func (c *Coflow) Received(n coflow.Bytes) { c.ofHost.bytes += n }

// Reach notes that so many of a flow's bytes have been sent.
func (k *Keeper) Reach(f *Flow, end End, bytes coflow.Bytes) {
	more := bytes - f.reached
	if more <= 0 {
		return
	}
	f.reached = bytes
	c, key, sink := end.Coflow, end.Key, k.sinkOf(end)
	if key.Flow >= coflow.FirstTunnelFlow {
		if f.shared == 0 {
			return
		}
		key = coflow.FlowKey{Coflow: key.Coflow, Flow: f.shared}
		sink = f.sink
	}
	if f.watermark == nil || f.watermark.forgotten {
		f.watermark = k.markOf(c, key)
	}
	due, ofTunnels := withReceivedCounts, &c.ofTunnels
	if end.Side == coflow.Egress {
		due, ofTunnels = withSentCounts, &c.sent
	}
	if f.shared != 0 {
		f.watermark.tunnelled[end.Side] += more
		bytes = f.watermark.tunnelled[end.Side]
		ofTunnels.bytes += more
		if f.entered {
			c.entered += more
		}
	}
	k.mayWait(f.watermark, end.Peer, end.Side)
	k.raise(f.watermark, bytes, sink, due)
}

// sinkOf is the sink of a stream.
func (k *Keeper) sinkOf(end End) wire.Sink {
	if end.Side == coflow.Ingress {
		return wire.HostSink(k.host)
	}
	return wire.HostSink(end.Peer)
}

// Inherit has a new flow go on from the watermark that an earlier agent has saved.
func (k *Keeper) Inherit(f *Flow, end End) {
	if m := end.Coflow.byKey[end.Key]; m != nil && m.Sink == k.sinkOf(end) {
		f.reached = m.Bytes
	}
}

// Share gives a tunnel's flow the watermark of all that go the same way between this agent and that incarnation of its peer.
func (k *Keeper) Share(f *Flow, end End, peerIncarnation uint64, entersHere bool) {
	if f.shared != 0 {
		return
	}
	from, to := agentID(k.host, k.incarnation), agentID(end.Peer, peerIncarnation)
	f.sink = wire.TunnelSink(end.Peer, peerIncarnation)
	if end.Side == coflow.Ingress {
		from, to = to, from
		f.sink = wire.TunnelSink(k.host, k.incarnation)
	}
	f.shared, f.entered = markNumber(from, to), entersHere
}

func agentID(host coflow.Host, incarnation uint64) uint64 {
	return rand.NewPCG(incarnation, uint64(host)).Uint64()
}

// markNumber hashes to a number in the tunnels' range, which leaves room for counting up from it.
func markNumber(a, b uint64) coflow.FlowID {
	return coflow.FirstTunnelFlow | coflow.FlowID(rand.NewPCG(a, b).Uint64()>>2)
}

// IsShared reports whether the flow adds to the watermark of some tunnels.
func (f *Flow) IsShared() bool { return f.shared != 0 }

// Close puts an ended flow's watermark into the report that tells of the end. Unless it is pressing, a sum may go on standing in.
func (f *Flow) Close(pressing bool) {
	if m := f.watermark; m != nil && m.due != told {
		m.due, m.arriving = withNextReport, false
		m.pressing = m.pressing || pressing
	}
}

// NewNumber names the watermark of a connection in place. The numbers are consecutive, so that the leader needs no memory for
// those whose watermarks are final.
func (k *Keeper) NewNumber(c *Coflow) coflow.FlowID {
	c.issued++
	return markNumber(agentID(k.host, k.incarnation), 0) + c.issued
}

// An InPlaceMark is the watermark of one direction of a claim. The host that has opened the connection sets it.
type InPlaceMark struct {
	Number coflow.FlowID
	Side   coflow.Side
	Peer   coflow.Host
	Bytes  coflow.Bytes
	Final  bool
	// StandsIn says that the Peer has sent the bytes, and may lose its record of them. Final then only has the watermark told.
	StandsIn bool
	// IsFormer says that an agent of protocol 14 has numbered the watermark. The log may have its bytes in their receiver's sum,
	// so it stays in that sink. No later sum has them, so it is never withheld.
	IsFormer bool
}

// MovedInPlace raises such a watermark. The last n of its bytes have never been named before.
func (k *Keeper) MovedInPlace(c *Coflow, news InPlaceMark, n coflow.Bytes) {
	c.inPlace = true
	sender, receiver := k.host, news.Peer
	if news.StandsIn {
		sender, receiver = receiver, sender
	}
	var sink wire.Sink
	switch {
	case news.Side == coflow.Ingress:
		sink = wire.HostSink(k.host)
		c.ofHost.bytes += n
	case news.IsFormer:
		sink = wire.HostSink(receiver)
	default:
		sink = wire.UploadSink(sender)
		c.uploaded.bytes += n
	}
	m := k.markOf(c, coflow.FlowKey{Coflow: c.id, Flow: news.Number})
	m.pressing = m.pressing || news.StandsIn && news.Final || news.IsFormer && news.Side == coflow.Egress
	k.mayWait(m, news.Peer, news.Side)
	k.mergeMark(m, wire.Watermark{Bytes: news.Bytes, Sink: sink, Final: news.Final && !news.StandsIn})
}
