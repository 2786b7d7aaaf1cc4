package client

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// The ways in which a stream fails. Test for them with errors.Is; the error's text has the details.
var (
	ErrBadTicket     error = wire.Denied      // the ticket is forged, damaged or out of date
	ErrUnknownHost   error = wire.UnknownHost // the cluster has no host of that name
	ErrDraining      error = wire.Draining    // one of the two hosts takes no new flows
	ErrDuplicateFlow error = wire.Duplicate   // this attempt at the flow has been opened before
	ErrNotInSeal     error = wire.NotSealed   // the coflow was sealed without this flow
	ErrCoflowEnded   error = wire.CoflowEnded // the coflow is complete, cancelled or failed
	ErrTooManyFlows  error = wire.Overloaded  // the agent is at one of its limits; try again later
	ErrAborted       error = wire.Aborted     // one end gave up, or its process died
	ErrPeerLost      error = wire.PeerLost    // the other host has been gone for too long
	ErrAgentLost     error = wire.AgentLost   // this host's agent cannot be reached
)

// ErrNoAgent is the error of streams on a client that was given no agent.
var ErrNoAgent = errors.New("no agent to carry the stream: give the path of its socket in Config.Agent, to OnHost, or with --agent")

// A Flow names one stream of bytes in a coflow. The job picks ID, below 2^63. To send a flow again after it has failed,
// or after its reader's task has died, keep its ID and raise Attempt at both ends, on whichever hosts. A retry needs no
// coordinator, and goes through even if the coflow has just completed. If the coflow must wait for it although an earlier
// attempt was delivered, name it in Seal.Attempts.
type Flow struct {
	ID      FlowID
	Attempt uint32
}

func (f Flow) withTicket(ticket string) stream.Flow {
	return stream.Flow{Ticket: ticket, ID: coflow.FlowID(f.ID), Attempt: f.Attempt}
}

// ConnectAgent opens the connection to this host's agent ahead of the first stream, which would otherwise wait for that.
// It also has the agent lease a quota, so that even the first registration can be provisional.
// It is optional, and a way to learn at start-up that the agent's socket is missing.
func (c *Client) ConnectAgent() error {
	if c.session == nil {
		return ErrNoAgent
	}
	if len(c.router.members) > 0 {
		brief, cancel := context.WithTimeout(c.home.ctx, admissionPatience)
		defer cancel()
		c.callHome(brief, apiv1.CoflowServiceLeaseQuotaProcedure, new(apiv1.LeaseQuotaRequest), new(apiv1.LeaseQuotaResponse))
	}
	return c.session.Connect()
}

// A Writer sends one flow. A broken link or a restarted agent only delays it.
type Writer struct{ w *stream.Writer }

// Send opens a flow to the host named to. It waits for nobody, so a refusal comes from Write or Close. The flow is
// aborted if ctx ends before it does.
func (c *Client) Send(ctx context.Context, ticket string, flow Flow, to string) (*Writer, error) {
	if c.session == nil {
		return nil, ErrNoAgent
	}
	w, err := c.session.Send(ctx, flow.withTicket(ticket), to, "")
	if err != nil {
		return nil, err
	}
	return &Writer{w}, nil
}

// Write blocks while a few milliseconds' worth of the flow is waiting for its turn. It does not keep p. All of p counts
// towards the coflow's place in the order at once, so large writes let small coflows pass sooner.
func (w *Writer) Write(p []byte) (int, error) { return w.w.Write(p) }

// ReadFrom writes all that r has, and is what io.Copy calls. The rest of a file counts as one Write.
// If r fails, Close aborts the flow, unless a later write has succeeded. So it does if the copy is still under way.
func (w *Writer) ReadFrom(r io.Reader) (int64, error) { return w.w.ReadFrom(r) }

// Flush waits until all that has been written has left this host. Bytes leave without it, as soon as it is their turn.
func (w *Writer) Flush() error { return w.w.Flush() }

// Close ends the flow, and returns nil once the receiving application has taken its last byte.
func (w *Writer) Close() error { return w.w.Close() }

// Wait returns what Close would, without ending the flow. It tells of a failure while there is nothing to write.
func (w *Writer) Wait() error { return w.w.Wait() }

// Abort fails the flow at both ends, and tells the reader why. It does nothing to a flow that is finished.
func (w *Writer) Abort(reason string) { w.w.Abort(reason) }

// Progress returns how many bytes have been given to Write, those of a blocked call included, and how many are known to
// have reached the reader. The second lags until Close returns.
func (w *Writer) Progress() (ready, acked int64) { return w.w.Progress() }

// A ReceiveOption changes how flows are received.
type ReceiveOption int

// ConfirmExplicitly leaves a flow unacknowledged until Reader.Confirm, so that the application can make it durable
// first. Without it, reading io.EOF acknowledges the flow.
const ConfirmExplicitly ReceiveOption = 1

// A Reader receives one flow. It gives each byte once and in order, and io.EOF only after the last one.
type Reader struct{ r *stream.Reader }

// Receive attaches to a flow that is sent to this host, before or after its sender opens it. A refusal comes from Read.
// The flow is aborted if ctx ends before it does.
func (c *Client) Receive(ctx context.Context, ticket string, flow Flow, options ...ReceiveOption) (*Reader, error) {
	if c.session == nil {
		return nil, ErrNoAgent
	}
	return reader(c.session.Receive(ctx, flow.withTicket(ticket), slices.Contains(options, ConfirmExplicitly)))
}

func reader(r *stream.Reader, err error) (*Reader, error) {
	if err != nil {
		return nil, err
	}
	return &Reader{r}, nil
}

// Flow names the flow.
func (r *Reader) Flow() Flow { return Flow{uint64(r.r.Flow().ID), r.r.Flow().Attempt} }

// Read waits for bytes. A reader that stops reading holds back only its own flow. Without ConfirmExplicitly, io.EOF waits
// until the agent has saved the flow's acknowledgement. A flow that may be acknowledged never fails here, so io.EOF also
// comes if that wait ends in another way. Confirm tells which it was.
func (r *Reader) Read(p []byte) (int, error) { return r.r.Read(p) }

// WriteTo writes the rest of the flow to w, 4 KB at a time, so that a slow w still shows the flow to move. If w fails, the
// bytes that it has not taken are still there to be read.
func (r *Reader) WriteTo(w io.Writer) (int64, error) { return r.r.WriteTo(w) }

// Confirm acknowledges a flow that has been read to io.EOF, and waits until the agent knows. Keep the bytes even if it
// fails, since the flow may count as delivered all the same.
func (r *Reader) Confirm(ctx context.Context) error { return r.r.Confirm(ctx) }

// Wait returns once the flow is acknowledged, or has failed. It tells of a failure while nothing is being read.
func (r *Reader) Wait() error { return r.r.Wait() }

// Abort fails the flow at both ends, and tells the writer why. It does nothing to a flow that is acknowledged.
func (r *Reader) Abort(reason string) { r.r.Abort(reason) }

// Close aborts the flow, unless it is acknowledged.
func (r *Reader) Close() error { return r.r.Close() }

// A Listener accepts the flows of one coflow that arrive at this host, for a job that does not know which will.
type Listener struct{ l *stream.Listener }

// Listen starts accepting those flows of a coflow that no Receive has claimed. A host has at most one listener for each
// coflow. The end of ctx closes it, and aborts the unfinished flows that it accepted.
func (c *Client) Listen(ctx context.Context, ticket string, options ...ReceiveOption) (*Listener, error) {
	if c.session == nil {
		return nil, ErrNoAgent
	}
	l, err := c.session.Listen(ctx, ticket, slices.Contains(options, ConfirmExplicitly))
	if err != nil {
		return nil, err
	}
	return &Listener{l}, nil
}

// Accept waits for the next flow, and returns each attempt once. It fails with ErrCoflowEnded once the coflow is cancelled
// or has failed. A complete coflow may still have retries, so then Accept fails only after 5 s without one.
func (l *Listener) Accept() (*Reader, error) { return reader(l.l.Accept()) }

// Close stops accepting. The flows that were accepted go on.
func (l *Listener) Close() error { return l.l.Close() }
