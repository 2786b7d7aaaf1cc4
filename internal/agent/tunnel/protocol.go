package tunnel

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"net/netip"
	"time"
	"unicode/utf8"

	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// ProtocolHeader is compat.Header. A request without it is served in the agent's oldest protocol.
const ProtocolHeader = compat.Header

// MaxRequest bounds the length of a request, and of an order.
const MaxRequest = 16 << 10

// A Request asks for an entrance. It lasts as long as the HTTP request that carries it.
type Request struct {
	Ticket string `json:"ticket"`
	Host   string `json:"host"` // the target's: a host's name, its address or its DNS name
	Port   uint16 `json:"port"`
	Listen uint16 `json:"listen,omitempty"` // the local port; 0 for an address that no tunnel has had
	// ListenHost goes with Listen, to open a tunnel again at the address that it had. By default it is the API's.
	ListenHost netip.Addr `json:"listen_host,omitzero"`
	// With Once, a thief who shares the owner's Unix user breaks the owner's connection, and so shows; that was not measured.
	// It is off because most programs connect many times. Turn it on for a port that is opened for one connection. See
	// journal/decisions/tunnels.md.
	Once bool `json:"once,omitempty"` // take one connection and no more
	// AnyUser lets a program of another Unix user connect; that was not measured. It is off because every user of the host can
	// then send at the tenant's expense. Turn it on if the program runs as another user, on a host whose users are all trusted.
	// See journal/decisions/tunnels.md.
	AnyUser bool `json:"any_user,omitempty"` // and not only the user who asks
	// Direct goes with Once, and says that the caller understands the event Direct.
	Direct bool `json:"direct,omitempty"`
	// Linger has the events go on after the port is shut, until its last connection has ended. Without it they stop after a second.
	Linger bool `json:"linger,omitempty"`
	// DespiteDrain is for an engine whose tasks cannot choose another host: a refusal would fail its job. It is off because
	// such tunnels prolong a drain. It travels as DespiteDrainQuery.
	// See journal/bugs/clients/a-drain-failed-shuffles-through-tunnels.md.
	DespiteDrain bool `json:"-"`
}

// DespiteDrainQuery is set to "true" in a request's URL.
const DespiteDrainQuery = "despite_drain"

// A Kind is a kind of Event.
type Kind string

// The kinds. Listening comes first. Each Accepted is followed by Finished or Broken, which may come after Closed.
const (
	Listening Kind = "listening"
	Direct    Kind = "direct" // in place of Listening: bind to From, and connect to the server itself
	Refused   Kind = "refused"
	Accepted  Kind = "accepted"
	Finished  Kind = "finished"
	Broken    Kind = "broken"
	Closed    Kind = "closed"
	Claimed   Kind = "claimed"  // only in a pool
	Released  Kind = "released" // the answer to OpRelease
)

// An Event is one line of the answer to a Request.
type Event struct {
	Kind Kind   `json:"event"`
	ID   uint64 `json:"id,omitempty"`   // in a pool, the connection's
	Host string `json:"host,omitempty"` // with Listening
	Port int    `json:"port,omitempty"` // with Listening
	// Entrance comes with Listening, and is the cluster's name for this host, which the coflow's seal should name.
	Entrance string `json:"entrance,omitempty"`
	From     string `json:"from,omitempty"`   // the connection's address
	Missed   int64  `json:"missed,omitempty"` // how many of this entrance's events have been dropped so far, since its owner fell behind
	Error
}

// PoolProtocol is what a request to /v1/pool asks to be upgraded to: a line of JSON for each Order, and one for each Event.
const PoolProtocol = "shufflefair-pool"

// An Op is a kind of Order.
type Op string

// The ops.
const (
	OpOpen  Op = "open"  // a connection in the ticket's coflow. The answer is Listening, once the target has accepted it
	OpMove  Op = "move"  // the connection's next bytes belong to the ticket's coflow
	OpPark  Op = "park"  // it belongs to no coflow and carries nothing, until it is moved
	OpClose Op = "close" // it is reset
	OpClaim Op = "claim" // a connection that the owner has made itself, as with /v1/claim. The answer is Claimed or Broken

	OpRelease Op = "release" // ends a claim that has been answered, as /v1/release does. The answer is Released or Broken
)

// An Order concerns one connection of a pool. Whatever ends the connection, or refuses an order for it, makes it Broken.
type Order struct {
	Op     Op             `json:"op"`
	ID     uint64         `json:"id"` // the owner's number for the connection, from 1 up
	Ticket string         `json:"ticket,omitempty"`
	Host   string         `json:"host,omitempty"`
	Port   uint16         `json:"port,omitempty"`
	Local  netip.AddrPort `json:"local,omitzero"`  // with OpClaim
	Remote netip.AddrPort `json:"remote,omitzero"` // with OpClaim
	// Written, with OpMove and OpPark, is how many bytes the program has written to the connection since it was opened.
	// The order applies from there on. Without it, the agent asks the kernel when it reads the order.
	Written *uint64 `json:"written,omitempty"`
	// PatienceMs is how long the far agent may take to answer, if that is less than the usual 10 s.
	PatienceMs uint32 `json:"patience_ms,omitempty"`
}

func (o Order) patience() time.Duration {
	return min(cmp.Or(time.Duration(o.PatienceMs)*time.Millisecond, handshakeTimeout), handshakeTimeout)
}

// Decode reads a request or an order.
func Decode(text []byte, into any) error {
	if !utf8.Valid(text) { // The decoder would replace such bytes, and so make different names equal.
		return &Error{BadRequest, "the JSON is not valid UTF-8: encode it so"}
	}
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields() // a misspelt "once" would leave a port open
	if err := strict.Decode(into); err != nil {
		return &Error{BadRequest, "this is not the JSON that docs/reference/agent-api.md describes: " + err.Error()}
	}
	if _, err := strict.Token(); err != io.EOF {
		return &Error{BadRequest, "text follows the JSON's first value: send one object"}
	}
	return nil
}
