package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

func init() {
	register("", newSendCommand)
	register("", newRecvCommand)
}

// A transfer is what send and recv have in common.
type transfer struct {
	cmd                   *cobra.Command
	flow                  client.Flow
	name, job, ticketFile string
	quiet                 bool
}

func transferFlags(cmd *cobra.Command) *transfer {
	t := &transfer{cmd: cmd}
	flags := cmd.Flags()
	cmd.GroupID = groupJobs
	cmd.Args = cobra.MaximumNArgs(1)
	cmd.Annotations = map[string]string{streamsKey: "yes"}
	flags.StringVar(&t.name, "coflow", "", "the coflow's `name`, which is registered if it is new; this needs your token")
	jobFlag(cmd, &t.job)
	flags.StringVar(&t.ticketFile, "ticket-file", "", "the `file` with the coflow's ticket; or put the ticket itself in $SHUFFLEFAIR_TICKET")
	flags.Uint64Var(&t.flow.ID, "flow", 0, "the flow's `number` within the coflow")
	flags.Uint32Var(&t.flow.Attempt, "attempt", 0, "raise this at both ends to send a flow again after a failure")
	// This keeps logs short. It is off so that a person sees a long transfer move. Turn it on in scripts. No gain was measured,
	// and no journal entry covers it.
	flags.BoolVarP(&t.quiet, "quiet", "q", false, "show no progress and no summary")
	cmd.MarkFlagsMutuallyExclusive("coflow", "ticket-file")
	cmd.MarkFlagsMutuallyExclusive("job", "ticket-file")
	return t
}

func (t *transfer) ticket(ctx context.Context, c *client.Client) (ticket string, id client.ID, err error) {
	ticket = os.Getenv("SHUFFLEFAIR_TICKET")
	switch {
	case t.name != "":
		cf, err := c.Register(ctx, client.Registration{Name: t.name, Job: t.job})
		return cf.Ticket, cf.ID, err
	case t.ticketFile != "":
		read, err := client.TokenFile(t.ticketFile)
		if err != nil {
			return "", 0, badInputf("reading the ticket: %w", err)
		}
		ticket = read()
	case ticket == "":
		return "", 0, badInputf("no coflow: pass --coflow or --ticket-file, or set $SHUFFLEFAIR_TICKET")
	}
	claims, err := trust.ReadTicket(ticket)
	return ticket, claims.Coflow, badInput(err)
}

// progress returns a bar that shows on a terminal what is written to it. size is -1 if unknown.
func (t *transfer) progress(verb string, size int64) (bar io.Writer, finish func()) {
	out, ok := t.cmd.ErrOrStderr().(*os.File)
	if !ok || t.quiet || !term.IsTerminal(int(out.Fd())) {
		return io.Discard, func() {}
	}
	shown := progressbar.NewOptions64(size, progressbar.OptionSetWriter(out), progressbar.OptionSetDescription(verb),
		progressbar.OptionShowBytes(true), progressbar.OptionShowCount(), progressbar.OptionClearOnFinish(),
		progressbar.OptionThrottle(100*time.Millisecond))
	return shown, func() { _ = shown.Close() }
}

// receive copies a flow to its output. A pipe or a device may block for good, so the flow's end is awaited beside it.
func (t *transfer) receive(out destination, r *client.Reader, started func()) (int64, error) {
	bar, finish := t.progress("receiving", -1)
	defer finish()
	write := func() (int64, error) {
		return io.CopyBuffer(io.MultiWriter(&firstWrite{out.Writer, started}, bar), out.pace(r), make([]byte, 256<<10))
	}
	if _, inPlace := out.Writer.(*os.File); !inPlace {
		return write()
	}
	flow, end := context.WithCancelCause(context.Background())
	go func() { end(r.Wait()) }()
	return unlessEnded(flow, write)
}

// send copies an input to a flow, and calls started once its first byte has left the host, which takes a reader.
func (t *transfer) send(w *client.Writer, in io.Reader, size int64, started func()) error {
	bar, finish := t.progress("sending", size)
	defer finish()
	shown := io.TeeReader(in, bar)
	if file, isFile := in.(*os.File); isFile {
		shown = shownFile{file, shown}
	}
	if _, err := io.CopyN(w, shown, 1); err == io.EOF {
		return nil
	} else if err != nil {
		return err
	}
	_ = w.Flush() // Wait returns the outcome.
	started()
	_, err := w.ReadFrom(shown)
	return err
}

// A shownFile is read through a progress bar, and still lets a client.Writer see how much of it is left.
type shownFile struct {
	*os.File
	through io.Reader
}

func (f shownFile) Read(p []byte) (int, error) { return f.through.Read(p) }

// hintAfter is how long a flow may wait for its other end before the command says why it is silent.
const hintAfter = 2 * time.Second

// hint prints a line after hintAfter, unless the function that it returns is called first.
func (t *transfer) hint(format string, args ...any) (cancel func()) {
	printed := make(chan struct{})
	timer := time.AfterFunc(hintAfter, func() {
		defer close(printed)
		if !t.quiet {
			fmt.Fprintf(t.cmd.ErrOrStderr(), format+"\n", args...)
		}
	})
	return sync.OnceFunc(func() {
		if !timer.Stop() {
			<-printed
		}
	})
}

// A firstWrite calls its function once, when the first bytes have been written through it.
type firstWrite struct {
	io.Writer
	after func()
}

func (w *firstWrite) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	if w.after != nil && n > 0 {
		w.after()
		w.after = nil
	}
	return n, err
}

func (t *transfer) summarize(verb string, id client.ID, n int64, began time.Time) error {
	took := time.Since(began)
	result := map[string]any{"coflow": id, "flow": t.flow.ID, "attempt": t.flow.Attempt, "bytes": n, "seconds": took.Seconds()}
	return emit(t.cmd, result, func(io.Writer) {
		if !t.quiet {
			fmt.Fprintf(t.cmd.ErrOrStderr(), "%s %s as flow %d of coflow %d in %v.\n", verb, coflow.Bytes(n).Rounded(), t.flow.ID, id, took.Round(time.Millisecond))
		}
	})
}

// markBadInput marks those failures of a stream that a different command line would mend.
func markBadInput(err error) error {
	for _, mistake := range []error{client.ErrBadTicket, client.ErrUnknownHost, client.ErrDuplicateFlow, client.ErrNotInSeal, client.ErrNoAgent} {
		if errors.Is(err, mistake) {
			return badInput(err)
		}
	}
	return err
}

func namesFile(args []string) bool { return len(args) > 0 && args[0] != "-" }

func newSendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "send --to HOST [FILE | -- COMMAND...]",
		Short: "Send a file or a command's output as one flow",
		Long: `Send streams a file, or what a COMMAND writes, to a recv on another host. Either may start first. It exits 0 only once the
receiver has acknowledged the last byte. A broken link or a restarted agent only delays it.

The command has send's standard input and error. Its flow ends cleanly only if it succeeds. Otherwise the flow fails, and
send exits with the command's code. For a pipeline, run bash -o pipefail -c '...'.

With neither, send reads standard input. It refuses a pipe or a socket without --trust-input, since those end alike
whether their writer has finished or failed.`,
		Example: `  shufflefair send backup.tar --to h1 --coflow backup-7 --seal
  shufflefair send --to h2 --flow 3 -- sort words    # with $SHUFFLEFAIR_TICKET`,
	}
	t := transferFlags(cmd)
	to := cmd.Flags().String("to", "", "the `name` of the receiving host")
	// This spares a separate `seal`. It is off because it needs a token, and shuts out all other flows. Turn it on for a coflow
	// of one file. No gain was measured, and no journal entry covers it.
	seal := cmd.Flags().Bool("seal", false, "seal the coflow with this flow as its only one; this needs your token")
	// This lets send stand in a pipeline. It is off because a writer that dies then gives the receiver a short, clean end. Turn
	// it on if the receiver checks what it gets. See journal/decisions/no-end-is-held-or-guessed.md.
	trustInput := cmd.Flags().Bool("trust-input", false, "take the end of a pipe for the end of the data, even if its writer has failed")
	_ = cmd.MarkFlagRequired("to")
	cmd.Args = argsAndCommand(cobra.MaximumNArgs(1))
	return clusterCommand(cmd, 0, func(ctx context.Context, c *client.Client, args []string) error {
		interrupted, stop := watchInterrupts(ctx)
		defer stop()
		args, command := splitAtDash(cmd, args)
		in, err := openSource(ctx, cmd, args, command, *trustInput)
		if err != nil {
			return badInput(err)
		}
		defer in.close()
		ticket, id, err := t.ticket(ctx, c)
		if err == nil && *seal {
			_, err = c.Seal(ctx, id, client.Flows(t.flow.ID))
		}
		if err != nil {
			return err
		}
		began := time.Now()
		w, err := c.Send(ctx, ticket, t.flow, *to)
		if err != nil {
			return markBadInput(err)
		}
		if err := in.start(); err != nil {
			w.Abort(err.Error())
			return err
		}
		started := t.hint("Nothing has gone to %s yet. Waiting for input, or for 'shufflefair recv' there to take flow %d of coflow %d.", *to, t.flow.ID, id)
		defer started()
		// A read of a pipe cannot be interrupted, so the flow's end is awaited beside it.
		failed := make(chan error, 1)
		go func() {
			err := t.send(w, in.Reader, in.size, started)
			if err == nil {
				err = in.awaitWriter()
				failed <- err
			}
			if err != nil {
				w.Abort(err.Error())
			} else if in.size < 0 && interrupted() { // A signal to a whole group also ends the input.
				w.Abort("send was interrupted")
			}
			_ = w.Close() // Wait returns the outcome.
		}()
		err = w.Wait()
		started()
		if err != nil && len(failed) > 0 {
			err = cmp.Or(<-failed, err)
		}
		if err != nil {
			return markBadInput(err)
		}
		_, n := w.Progress()
		return t.summarize("Sent", id, n, began)
	})
}

func newRecvCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recv [FILE]",
		Short: "Receive one flow into a file or standard output",
		Long: `Recv takes one flow that is sent to this host. A file appears whole or not at all, replacing any of that name, and the
flow is acknowledged only after it is synced. A symbolic link is followed. A pipe, a device or standard output is
written in place, and may have had part of a flow that then fails, so check the exit code.`,
		Example: `  shufflefair recv backup.tar --coflow backup-7
  shufflefair recv --flow 3 | uniq -c    # with $SHUFFLEFAIR_TICKET`,
	}
	t := transferFlags(cmd)
	return clusterCommand(cmd, 0, func(ctx context.Context, c *client.Client, args []string) error {
		out := destination{Writer: cmd.OutOrStdout(), discard: func() {}}
		if namesFile(args) {
			var err error
			if out, err = openDestination(ctx, args[0]); err != nil {
				return badInput(err)
			}
		}
		defer out.discard()
		if wantsJSON(cmd) && (!namesFile(args) || out.is(cmd.OutOrStdout())) {
			return badInputf("--json and the flow cannot both have standard output: name a file")
		}
		ticket, id, err := t.ticket(ctx, c)
		if err != nil {
			return err
		}
		began := time.Now()
		r, err := c.Receive(ctx, ticket, t.flow, client.ConfirmExplicitly)
		if err != nil {
			return markBadInput(err)
		}
		started := t.hint("Nothing has arrived yet. Waiting for 'shufflefair send' to send flow %d of coflow %d to this host.", t.flow.ID, id)
		n, err := t.receive(out, r, started)
		started()
		if err == nil {
			err = out.commit()
		}
		if err != nil {
			r.Abort(err.Error())
			return markBadInput(err)
		}
		if err := r.Confirm(ctx); err != nil {
			return fmt.Errorf("every byte has arrived and been kept, but the sender could not be told: %w", err)
		}
		return t.summarize("Received", id, n, began)
	})
}
