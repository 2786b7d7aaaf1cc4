package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

func init() { register("", newForwardCommand) }

func newForwardCommand() *cobra.Command {
	f := &forwarder{}
	cmd := &cobra.Command{
		Use:     "forward HOST:PORT",
		GroupID: groupJobs,
		Short:   "Carry a local port's TCP connections to another host, as a coflow",
		Long: `Forward opens a loopback port on this host. Each connection to it reaches PORT on HOST, scheduled in both directions.

It registers a coflow, and seals it when interrupted; connections that are open then run to their end. With --ticket-file it
joins a coflow that someone else will seal. The operator must have listed PORT in tunnel_ports. Only your own user may
connect, and every connection is reported. If an agent restarts, open connections are reset and the port comes back.

The coflow fails if a connection has broken, and forward then exits 1. The coflow is unverified if the agents cannot tell, as
after a restart of this host's. --accept-broken says that the programs deal with both themselves. With --ticket-file, whoever
seals decides that. Exit status 0 does not say that the coflow is complete: "shufflefair wait" tells that.`,
		Example: `  shufflefair forward h1:8080 --listen 9000 &
  curl -O http://127.0.0.1:9000/big.tar`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.Uint16Var(&f.request.Listen, "listen", 0, "the local `port`; by default, any that is free")
	// This lets a program of another Unix user connect; that was not measured. It is off because every user of the host can
	// then send at the tenant's expense. Turn it on if the program runs as another user, on a host whose users are all trusted.
	// See journal/decisions/tunnels.md.
	flags.BoolVar(&f.request.AnyUser, "any-user", false, "let every user of this host connect, at your tenant's expense")
	flags.StringVar(&f.name, "name", "", "the coflow's `name`, which forwards on several hosts may share")
	jobFlag(cmd, &f.job)
	flags.StringVar(&f.ticketFile, "ticket-file", "", "join the coflow whose ticket is in this `file`")
	// This spares a job that retries the failure of its coflow; how often was not measured. It is off because wait can then
	// succeed although bytes were lost. Turn it on only if the programs check their own results. See
	// journal/bugs/endings/a-lost-upload-made-a-complete-coflow.md.
	flags.BoolVar(&f.acceptBroken, "accept-broken", false, "let broken connections fail nothing, since their programs retry or check their answers")
	flags.StringVar(&f.api, "tunnel-api", "", "the `address` of the local agent's tunnel API, if it cannot be told from --agent")
	fromEnvironment(flags, "tunnel-api")
	cmd.MarkFlagsMutuallyExclusive("name", "ticket-file")
	cmd.MarkFlagsMutuallyExclusive("job", "ticket-file")
	cmd.MarkFlagsMutuallyExclusive("accept-broken", "ticket-file")
	jsonFlag(cmd)
	f.connection = connectionFlags(cmd)
	cmd.RunE = f.run
	return cmd
}

type forwarder struct {
	job string
	*connection
	request               tunnel.Request
	name, ticketFile, api string
	acceptBroken          bool
	seal                  client.Seal
	seen                  connectionTally
}

func (f *forwarder) run(cmd *cobra.Command, args []string) error {
	host, digits, _ := net.SplitHostPort(args[0])
	port, err := strconv.ParseUint(digits, 10, 16)
	if host == "" || port == 0 || err != nil {
		return badInputf("the target is %q: write it as HOST:PORT, such as h1:8080", args[0])
	}
	f.request.Host = host
	f.request.Port = uint16(port)
	if f.ticketFile != "" {
		ticket, err := client.TokenFile(f.ticketFile)
		if err != nil {
			return badInputf("reading the ticket: %w", err)
		}
		f.request.Ticket = ticket()
		if f.configFile != "" {
			if err := f.resolve(); err != nil {
				return err
			}
		}
		return f.forward(cmd)
	}

	c, err := f.client()
	if err != nil {
		return err
	}
	defer c.Close()
	entrance, err := f.caller().HostName(cmd.Context())
	if err != nil {
		return f.noAgent(err)
	}
	caller := client.NewCaller()
	// Nothing is said of a nameless coflow before its seal is committed.
	cf, err := c.Register(cmd.Context(), client.Registration{Name: f.name, Job: f.job, Entrances: []string{entrance}, Caller: caller, Provisional: f.name == ""})
	if err != nil {
		if cf.State == client.Queued && f.name == "" { // Nobody could use it, and it would take its tenant's place.
			brief, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), 5*time.Second)
			defer cancel()
			_, _ = c.Cancel(brief, cf.ID, "forward gave up waiting")
		}
		return err
	}
	f.request.Ticket = cf.Ticket
	err = f.forward(cmd)
	if f.name != "" && !f.seal.Tunnels {
		return err // No port was opened. An empty seal would complete the coflow under another command that has its name.
	}
	if f.seal.Tunnels {
		f.seal.Caller, f.seal.Received = caller, f.seen.allFinished()
	}
	if f.seen.broken > 0 && !f.acceptBroken {
		err = cmp.Or(err, fmt.Errorf("%d of the connections broke, so bytes may have been lost: if their programs cope with that, or leave TLS's closing message unread, pass --accept-broken", f.seen.broken))
	}
	return errors.Join(err, f.sealCoflow(cmd, c, cf.ID))
}

// sealCoflow seals the coflow. It also succeeds if another command has sealed it with tunnels first, since no seal can be
// changed. Any such seal covers this host, which the registration named.
func (f *forwarder) sealCoflow(cmd *cobra.Command, c *client.Client, id client.ID) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), 10*time.Second)
	defer cancel()
	_, err := c.Seal(ctx, id, f.seal)
	if errors.Is(err, client.ErrConflict) {
		if cf, _ := c.Get(ctx, id); cf.Tunnels {
			err = nil
		}
	}
	if err != nil {
		return fmt.Errorf("sealing coflow %d: %w", id, err)
	}
	if f.seal.Tunnels {
		fmt.Fprintf(cmd.ErrOrStderr(), "coflow %d is sealed; \"shufflefair wait %[1]d\" tells whether its bytes arrive\n", id)
	}
	return nil
}

// forward keeps the port open until it is interrupted or the coflow closes.
func (f *forwarder) forward(cmd *cobra.Command) error {
	ctx := cmd.Context()
	notes := cmd.ErrOrStderr()
	t, err := f.open(ctx, notes)
	if refusal, is := errors.AsType[*tunnel.Error](err); is && refusal.Code != tunnel.CoflowClosed && refusal.Code != tunnel.AgentFull {
		return badInput(errors.New(refusal.Message))
	} else if err != nil {
		return err
	}
	f.keepAddress(t)
	f.seal = client.Seal{Tunnels: true, Hosts: []string{t.Entrance}, AcceptBroken: f.acceptBroken}
	err = emit(cmd, map[string]string{"address": t.Address}, func(w io.Writer) {
		fmt.Fprintf(w, "%s leads to %s:%d\n", t.Address, f.request.Host, f.request.Port)
	})
	if err != nil {
		t.Close()
		return err
	}
	for {
		if lost, err := f.follow(ctx, t, notes); !lost {
			return err
		}
		fmt.Fprintln(notes, "lost the agent; waiting for it")
		for t, err = f.open(ctx, notes); err != nil; t, err = f.open(ctx, notes) {
			refusal, refused := errors.AsType[*tunnel.Error](err)
			if refused && refusal.Code != tunnel.Draining && refusal.Code != tunnel.AgentFull || errors.Is(err, compat.ErrIncompatible) {
				return err
			}
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(200 * time.Millisecond):
			}
		}
		fmt.Fprintf(notes, "%s is open again\n", t.Address)
	}
}

// keepAddress has the tunnel come back at the same address. An agent of protocol 12 gives only that of its API, and takes no
// request that names one.
func (f *forwarder) keepAddress(t *tunnel.Tunnel) {
	at, _ := netip.ParseAddrPort(t.Address)
	f.request.Listen = at.Port()
	if at.Addr() != t.APIHost() {
		f.request.ListenHost = at.Addr()
	}
}

// open returns a tunnel that outlives ctx, since its last events come after the interrupt.
func (f *forwarder) open(ctx context.Context, notes io.Writer) (*tunnel.Tunnel, error) {
	lasting, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, giveUp)()
	for {
		t, err := f.caller().Open(lasting, f.request)
		refusal, refused := errors.AsType[*tunnel.Error](err)
		if err != nil && !refused {
			return nil, f.noAgent(err)
		}
		if !refused || refusal.Code != tunnel.NoCoordinator || !clock.Pause(ctx, 200*time.Millisecond) {
			return t, err
		}
		fmt.Fprintln(notes, "waiting:", refusal.Message)
	}
}

func (f *forwarder) apiAddress() string {
	text, _ := os.ReadFile(tunnel.AddressFile(f.Agent)) // Without the file, the default holds.
	return cmp.Or(f.api, strings.TrimSpace(string(text)), tunnel.DefaultAPI)
}

func (f *forwarder) noAgent(cause error) error {
	if errors.Is(cause, compat.ErrIncompatible) {
		return cause
	}
	return fmt.Errorf("no agent takes tunnels at %s: check that it runs, and that tunnel_ports is set in its configuration: %w", f.apiAddress(), cause)
}

// follow reports a tunnel's events until it is over or its agent is lost. It fails if the coflow was cut short.
func (f *forwarder) follow(ctx context.Context, t *tunnel.Tunnel, notes io.Writer) (lost bool, failure error) {
	defer t.Close()
	defer context.AfterFunc(ctx, t.Shut)()
	for {
		event, err := t.Next()
		if err != nil {
			lost = err != io.EOF && failure == nil && ctx.Err() == nil
			if lost {
				f.seen.loseAgent()
			}
			return lost, failure
		}
		f.seen.note(event)
		if event.CoflowWasCutShort() {
			failure = cmp.Or(failure, errors.New(event.Message))
		}
		fmt.Fprintln(notes, strings.Join(strings.Fields(fmt.Sprint(event.Kind, " ", event.From, " ", event.Message)), " "))
	}
}

// A connectionTally is what a port's events have shown of its connections.
type connectionTally struct {
	open, broken int
	closed       bool // the port takes no more
	unsure       bool // one may have gone unseen, ended unconfirmed, or lost its program
}

func (c *connectionTally) note(event tunnel.Event) {
	switch event.Kind {
	case tunnel.Accepted:
		c.open++
	case tunnel.Finished, tunnel.Broken:
		c.open--
	case tunnel.Closed:
		c.closed = true
	}
	if event.Kind == tunnel.Broken && event.Code != tunnel.Unconfirmed {
		c.broken++
	}
	if event.Missed > 0 || event.Unwitnessed || event.ClientUnwitnessed || event.Code == tunnel.Unconfirmed || event.Kind == tunnel.Refused && event.Code != tunnel.WrongUser {
		c.unsure = true
	}
}

// loseAgent notes that the open connections have been reset, as has any that was waiting in the port.
func (c *connectionTally) loseAgent() {
	*c = connectionTally{broken: c.broken + max(c.open, 0), unsure: true}
}

func (c *connectionTally) allFinished() bool { return *c == connectionTally{closed: true} }

func (f *forwarder) caller() tunnel.Caller {
	return tunnel.Caller{API: f.apiAddress(), Socket: f.Agent}
}
