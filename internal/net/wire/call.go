package wire

import "google.golang.org/protobuf/encoding/protowire"

// A Call is a whole HTTP request or response, as package rpc carries it.
type Call struct {
	ID      uint64 // the client's choice, unique on the connection
	Path    string // of a request, which is always a POST
	Status  uint32 // of a response
	Headers []CallHeader
	Body    []byte
}

// A CallHeader is one value of a header.
type CallHeader struct{ Name, Value string }

// Append appends the call's encoding.
func (c *Call) Append(dst []byte) []byte { return encode(dst, c, (*Call).walk) }

// Decode overwrites the call.
func (c *Call) Decode(src []byte) error { return decode(src, c, (*Call).walk) }

// MeasureCall returns an encoded call's ID, and how many of its bytes are not its body. It allocates nothing, and leaves
// a malformed call for Decode to refuse.
func MeasureCall(src []byte) (id uint64, head int) {
	for len(src) > 0 {
		number, _, size := protowire.ConsumeField(src)
		if size < 0 {
			break
		}
		if number == 1 {
			id, _ = protowire.ConsumeVarint(src[1:])
		}
		if number != 5 {
			head += size
		}
		src = src[size:]
	}
	return id, head
}

func (c *Call) walk(f *fields) {
	integer(f, 1, &c.ID)
	text(f, 2, &c.Path)
	integer(f, 3, &c.Status)
	list(f, 4, &c.Headers, func(h *CallHeader, f *fields) {
		text(f, 1, &h.Name)
		text(f, 2, &h.Value)
	})
	text(f, 5, &c.Body)
}

// HomeSocket returns where the agent with that socket takes the calls of the jobs whose home it is.
func HomeSocket(agentSocket string) string { return agentSocket + ".home" }

// MaxHomeCall bounds the frame of such a call.
const MaxHomeCall = 16 << 10

// FitsHome reports whether a call keeps to that bound.
func (c *Call) FitsHome() bool {
	const framing = 256
	size := framing + len(c.Body)
	for _, h := range c.Headers {
		size += len(h.Value)
	}
	return size <= MaxHomeCall
}
