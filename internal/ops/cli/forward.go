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
		Use:     "forward HOST:PORT [-- COMMAND...]",
		GroupID: groupJobs,
		Short:   "Carry a local port's TCP connections to another host, as a coflow",
		Long: `Forward opens a loopback port on this host. Each connection to it reaches PORT on HOST, scheduled in both directions.
The operator must have listed PORT in tunnel_ports. Only your own user may connect. If an agent restarts, open connections
are reset and the port comes back.

With a COMMAND, forward registers a coflow and runs that on its own standard streams. {address}, {host} and {port} in the
arguments stand for the local port, as does $SHUFFLEFAIR_FORWARD. The command's success is the job's word that its
receivers have everything, so it must check its own answers. Forward then waits for the connections, and exits 0 once the
coflow is complete. If the command fails, forward cancels the coflow and exits with its code. An interrupt stops the
command with SIGTERM, and counts as a failure.

Without one, forward prints the address, reports every connection, and seals the coflow when interrupted. Connections that
are open run to their end. Nobody has given the word, so the coflow ends unverified at best.

If a connection has broken, the coflow fails and forward exits 1, unless it has --accept-broken. It also exits 1 if its agent
restarts under a COMMAND, since that may break one unseen. With --ticket-file it joins a coflow that someone else will seal,
who may say --received once every forward's command has succeeded.`,
		Example: `  shufflefair forward h1:8080 -- curl -fO http://{address}/big.tar
  shufflefair forward h1:8080 --listen 9000 &`,
		Args: argsAndCommand(cobra.ExactArgs(1)),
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
	command               []string
	seal                  client.Seal
	seen                  connectionTally
}

func (f *forwarder) run(cmd *cobra.Command, args []string) error {
	_, f.command = splitAtDash(cmd, args)
	f.request.Linger = f.command != nil
	if f.command != nil && wantsJSON(cmd) {
		return badInputf("--json and the command cannot both have standard output")
	}
	if f.acceptBroken && f.ticketFile != "" && f.command == nil {
		return badInputf("with --ticket-file and no command, --accept-broken belongs to whoever seals")
	}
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
		if err := f.forward(cmd); err != nil || f.command == nil {
			return err
		}
		return f.checkConnections()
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
			cancelBriefly(cmd, c, cf.ID, "forward gave up waiting")
		}
		return err
	}
	f.request.Ticket = cf.Ticket
	err = f.forward(cmd)
	if err != nil && f.command != nil { // Also if it never ran, since callers that share the name would wait for its word.
		cancelBriefly(cmd, c, cf.ID, "the command of forward has not succeeded")
		return err
	}
	if f.name != "" && !f.seal.Tunnels {
		return err // No port was opened. An empty seal would complete the coflow under another command that has its name.
	}
	err = cmp.Or(err, f.checkConnections())
	if f.seal.Tunnels {
		f.seal.Caller, f.seal.Received = caller, f.command != nil && err == nil
	}
	if f.seal.Received {
		return f.awaitComplete(cmd.Context(), c, cf.ID)
	}
	return errors.Join(err, f.sealCoflow(cmd, c, cf.ID))
}

// cancelBriefly works also after an interrupt. A coflow that it fails to cancel expires.
func cancelBriefly(cmd *cobra.Command, c *client.Client, id client.ID, why string) {
	brief, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), 5*time.Second)
	defer cancel()
	_, _ = c.Cancel(brief, id, why)
}

// checkConnections fails if the port's events have shown a break that the job has not accepted, or may have hidden one from a command.
func (f *forwarder) checkConnections() error {
	const remedy = "if their programs cope with that, or leave TLS's closing message unread, pass --accept-broken"
	switch {
	case f.command != nil && f.seen.refused && !f.seen.accepted: // Beside an accepted one, it is taken for a stranger's, who must fail nothing.
		return errors.New("the agent has refused each connection to the port: if the command runs as another user, pass --any-user")
	case f.acceptBroken:
	case f.seen.broken > 0:
		return fmt.Errorf("%d of the connections broke, so bytes may have been lost: %s", f.seen.broken, remedy)
	case f.seen.missed && f.command != nil:
		return errors.New("forward has missed some of the agent's events, so connections may have broken: " + remedy)
	}
	return nil
}

// awaitComplete gives the job's word, and waits for the coflow's end.
func (f *forwarder) awaitComplete(ctx context.Context, c *client.Client, id client.ID) error {
	cf, err := c.SealAndWait(ctx, id, f.seal)
	if errors.Is(err, client.ErrConflict) { // Another command with this name has sealed it otherwise.
		cf, err = c.Wait(ctx, id)
	}
	if err == nil && cf.State != client.Complete {
		return &client.EndedError{Coflow: cf}
	}
	return err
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
		fmt.Fprintf(cmd.ErrOrStderr(), "coflow %d is sealed without its job's word, so \"shufflefair wait %[1]d\" says unverified at best; "+
			"only \"forward HOST:PORT -- COMMAND\" can complete one\n", id)
	}
	return nil
}

// forward keeps the port open until its command ends, it is interrupted, or the coflow closes.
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
	f.seal = client.Seal{Tunnels: true, AcceptBroken: f.acceptBroken}
	if f.command != nil {
		return f.runCommand(cmd, t)
	}
	err = emit(cmd, map[string]string{"address": t.Address}, func(w io.Writer) {
		fmt.Fprintf(w, "%s leads to %s:%d\n", t.Address, f.request.Host, f.request.Port)
	})
	if err != nil {
		t.Close()
		return err
	}
	return f.keepOpen(ctx, ctx, t, notes)
}

// runCommand returns nil once the command has succeeded with no interrupt, and its connections have ended.
func (f *forwarder) runCommand(cmd *cobra.Command, t *tunnel.Tunnel) error {
	ctx, giveUp := context.WithCancel(cmd.Context())
	defer giveUp()
	interrupted, stop := watchInterrupts(ctx)
	defer stop()
	host, port, _ := net.SplitHostPort(t.Address)
	fill := strings.NewReplacer("{address}", t.Address, "{host}", host, "{port}", port)
	for i, arg := range f.command[1:] {
		f.command[1+i] = fill.Replace(arg)
	}
	child := newChild(ctx, cmd, f.command)
	child.Env = append(os.Environ(), "SHUFFLEFAIR_FORWARD="+t.Address)

	open, shut := context.WithCancel(ctx)
	defer shut()
	over := make(chan error, 1)
	go func() { over <- f.keepOpen(open, ctx, t, cmd.ErrOrStderr()) }()
	err := childFailure(child, child.Run())
	if err == nil && interrupted() { // A signal to the whole group can make a command leave early, and exit 0.
		err = errInterrupted
	}
	shut()
	if err != nil {
		giveUp()
	}
	if err = cmp.Or(err, <-over); err == nil && ctx.Err() != nil {
		return errInterrupted
	}
	return err
}

var errInterrupted = errors.New("it was interrupted")

// keepOpen follows a port until ctx ends, and opens it again if its agent is lost. A port that lingers is followed until wanted ends.
func (f *forwarder) keepOpen(ctx, wanted context.Context, t *tunnel.Tunnel, notes io.Writer) (err error) {
	for {
		if lost, err := f.follow(ctx, wanted, t, notes); !lost {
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

// keepAddress has the tunnel come back at the same address. A port that is asked for is at the API's address by default.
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
func (f *forwarder) follow(ctx, wanted context.Context, t *tunnel.Tunnel, notes io.Writer) (lost bool, failure error) {
	defer t.Close()
	defer context.AfterFunc(ctx, t.Shut)()
	if f.request.Linger {
		defer context.AfterFunc(wanted, t.Close)()
	}
	for {
		event, err := t.Next()
		if err != nil {
			lost = err != io.EOF && failure == nil && ctx.Err() == nil
			if lost || err != io.EOF && f.request.Linger {
				f.seen.loseAgent()
			}
			return lost, failure
		}
		f.seen.note(event)
		if event.CoflowWasCutShort() {
			failure = cmp.Or(failure, errors.New(event.Message))
		}
		if f.command == nil || event.Code != "" {
			fmt.Fprintln(notes, strings.Join(strings.Fields(fmt.Sprint(event.Kind, " ", event.From, " ", event.Message)), " "))
		}
	}
}

// A connectionTally is what a port's events have shown of its connections.
type connectionTally struct {
	open, broken      int
	accepted, refused bool // some connection
	missed            bool // Some events are lost.
}

func (c *connectionTally) note(event tunnel.Event) {
	switch event.Kind {
	case tunnel.Accepted:
		c.open, c.accepted = c.open+1, true
	case tunnel.Refused:
		c.refused = c.refused || event.From != "" && !strings.Contains(event.Message, tunnel.EndedEmpty)
	case tunnel.Finished, tunnel.Broken:
		c.open--
	}
	if event.Kind == tunnel.Broken && event.Code != tunnel.Unconfirmed || event.Kind == tunnel.Refused && event.Code == tunnel.ClientFailed {
		c.broken++
	}
	c.missed = c.missed || event.Missed > 0
}

// loseAgent notes that the open connections have been reset. So has any that was waiting in the port, of which no event
// tells, and of which a program that has only written knows nothing.
func (c *connectionTally) loseAgent() {
	c.open, c.broken, c.missed = 0, c.broken+max(c.open, 0), true
}

func (f *forwarder) caller() tunnel.Caller {
	return tunnel.Caller{API: f.apiAddress(), Socket: f.Agent}
}
