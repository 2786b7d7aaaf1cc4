package inplace

import (
	"encoding/binary"
	"encoding/json"
	"net/netip"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A header opens a claim's flow. Each claim sends two over the ports that it shares with payload, so they are short: the
// fields of a fixed size as they are, the addresses, and then the membership in JSON, if the receiving host could need it.
type header struct {
	fixedHeader
	Tuple clamp.Tuple // This is the sending host's view.
	headerText
}

// A headerText is the part of a header that is mostly absent.
type headerText struct {
	membership
	ending
	Asks bool `json:",omitempty"` // The flow is only a question. See cutshort.go.

	FormerMark coflow.FlowID `json:",omitempty"` // See formerCounts.
	TakesOver  bool          `json:",omitempty"` // See takesOverDownload.
}

// An ending is what a receiver must know before it confirms a flow. A sender that has news of it opens another flow.
type ending struct {
	CutShort string `json:",omitempty"` // See claimProgress. Only a judge is told.
	FinDue   bool   `json:",omitempty"` // The flow's end is announced although its FIN has no ACK.
	FinLost  bool   `json:",omitempty"` // The program has ended its stream with this flow, and its pod has gone with no way to say so.
	ResetDue bool   `json:",omitempty"` // This is FinLost for a program that has died.
}

type fixedHeader struct {
	Serial uint64
	Ours   bool   // The claim was made on the sending host.
	Judge  uint64 // See claimTerms.
	Closed bool
	Gone   bool // The sender's socket has ended, and the flow's end does not close the claim.
	Awaits bool // The sending host expects a flow in return.
	// Established says that the receiving host has taken the claim up before.
	Established bool
	Promised    bool         // See early.go.
	Brief       bool         // The flow is a brief lane of the cores.
	Crowded     bool         // The sending host would have refused the claim if it had not been promised.
	Label       clamp.Label  // This is the claim's if it is the sending host's, and else that host's last.
	Ruler       ruler        // This measures the bytes that the sending host sends.
	From        coflow.Bytes // The flow begins at this offset in them.
	Proposal    proposal     // Only a server's host has one,
	Upload      upload       // and only a judge this.
	Key         uint32       // The receiving host must put this into its signals.
}

// An endpoint has an IPv4 address in its mapped form.
type endpoint struct {
	Address [16]byte
	Port    uint16
}

func endpointOf(a netip.AddrPort) endpoint { return endpoint{a.Addr().As16(), a.Port()} }

func (e endpoint) parse() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(e.Address).Unmap(), e.Port)
}

type packedHeader struct {
	Fixed       fixedHeader
	Local, Peer endpoint
}

// encode cannot fail, since a header has only strings and numbers.
func (h header) encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, &packedHeader{h.fixedHeader, endpointOf(h.Tuple.Local), endpointOf(h.Tuple.Peer)})
	if h.headerText == (headerText{}) {
		return encoded
	}
	text, _ := json.Marshal(h.headerText)
	return append(encoded, text...)
}

func decodeHeader(encoded []byte) (header, error) {
	var packed packedHeader
	size, err := binary.Decode(encoded, binary.BigEndian, &packed)
	h := header{fixedHeader: packed.Fixed, Tuple: clamp.Tuple{Local: packed.Local.parse(), Peer: packed.Peer.parse()}}
	if err == nil && size < len(encoded) {
		err = json.Unmarshal(encoded[size:], &h.headerText)
	}
	return h, err
}
