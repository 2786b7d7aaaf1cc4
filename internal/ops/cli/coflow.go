package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() {
	for _, build := range []func() *cobra.Command{
		newRegisterCommand, newSealCommand, newWaitCommand, newCancelCommand, newUrgencyCommand, newShowCommand, newListCommand,
	} {
		register("", build)
	}
}

func newRegisterCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "register [NAME]",
		GroupID: groupJobs,
		Short:   "Register a coflow, and print the ticket that opens its flows",
		Long: `Register waits through queueing and refusals until the coflow is admitted. Its ticket, which is a secret, goes to
stdout and its ID to stderr. Registering the same name again gives the same coflow, so it is safe to repeat.
A name cannot be a number of 15 digits or more, so that other commands can take either a name or an ID.

With no name, one is drawn. The registration is committed when the command succeeds, unless you give --provisional.
The agent on this host may then answer at once, even with no coordinator. Such a ticket works, but only a later
answer of a coordinator, as to "show", acknowledges the registration.`,
		Example: "  export SHUFFLEFAIR_TICKET=$(shufflefair register nightly-42 --hosts h0,h1)",
		Args:    cobra.MaximumNArgs(1),
	}
	var r client.Registration
	flags := cmd.Flags()
	jobFlag(cmd, &r.Job)
	urgencyFlag(cmd, &r.Urgency)
	flags.StringSliceVar(&r.Hosts, "hosts", nil, "the `names` of the hosts that will send or receive, if known")
	flags.StringSliceVar(&r.Entrances, "entrances", nil, "the `names` of hosts that will open connections; with any, the ticket opens them on every host, and without, on none")
	flags.DurationVar(&r.IdleTimeout, "idle-timeout", 0, "fail the coflow once nothing has happened in it for this long; 0 for the cluster's limit")
	flags.StringVar(&r.Continues, "continues", "", "the `name` of an earlier attempt, whose attained service this one inherits")
	flags.StringVar(&r.Tenant, "tenant", "", "with an administrator's token, the tenant to register for")
	// client.Registration says what this gains, why it is off and when to turn it on. See journal/decisions/homes.md.
	flags.BoolVar(&r.Provisional, "provisional", false, "say that the name is new and not shared, and so allow a provisional ticket")
	// This answers at once under overload; that was not measured. It is off because most callers need a ticket. Turn it on in a
	// script that queues or retries by itself. See journal/decisions/admission.md.
	once := flags.Bool("no-wait", false, "take the first answer: a queued coflow has no ticket yet, and a refusal is a failure")
	return clusterCommand(cmd, defaultTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		r.Name = strings.Join(args, "")
		ask := c.Register
		if *once {
			ask = c.TryRegister
		}
		cf, err := ask(ctx, r)
		if err != nil {
			return err
		}
		return emit(cmd, cf, func(w io.Writer) {
			fmt.Fprintln(cmd.ErrOrStderr(), summary(cf))
			if cf.Ticket != "" {
				fmt.Fprintln(w, cf.Ticket)
			}
		})
	})
}

func jobFlag(cmd *cobra.Command, job *string) {
	cmd.Flags().StringVar(job, "job", "", "the `name` of the recurring job that a new coflow is a run of, so that its earlier runs count")
}

func urgencyFlag(cmd *cobra.Command, urgency *client.Urgency) {
	cmd.Flags().StringVar((*string)(urgency), "urgency", "", "urgent, normal or background: a new coflow's place among its own tenant's large ones")
}

// coflowArgument returns a way to find the coflow that an argument of cmd gives by ID or by name.
func coflowArgument(cmd *cobra.Command) func(context.Context, *client.Client, string) (client.ID, error) {
	tenant := cmd.Flags().String("tenant", "", "with an administrator's token, whose name it is")
	return func(ctx context.Context, c *client.Client, given string) (client.ID, error) {
		if id, err := strconv.ParseUint(given, 10, 64); err == nil {
			return findByNumber(ctx, c, *tenant, client.ID(id), given)
		}
		named, err := c.Find(ctx, *tenant, given)
		return named.ID, err
	}
}

// findByNumber takes an argument that may be an ID or a name. It never gives another tenant's coflow than the one asked for.
func findByNumber(ctx context.Context, c *client.Client, tenant string, id client.ID, given string) (client.ID, error) {
	if tenant == "" && coflow.CheckNewName(given) != nil {
		return id, nil
	}
	numbered, err := c.Get(ctx, id)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return 0, err
	}
	isNumbered := err == nil && (tenant == "" || numbered.Tenant == tenant)
	named, notNamed := c.Find(ctx, tenant, given)
	switch {
	case notNamed == nil && isNumbered && named.ID != id:
		return 0, badInputf("%s is both a coflow's ID and the name of coflow %d: give the ID of that one, or the name %q of the other", given, named.ID, numbered.Name)
	case notNamed == nil:
		return named.ID, nil
	case err == nil && !isNumbered:
		return 0, fmt.Errorf("%w: tenant %s has no coflow with the ID or the name %s", client.ErrNotFound, tenant, given)
	}
	return id, nil
}

// coflowCommand is a clusterCommand about one coflow, which its argument gives by ID or by name.
// It prints any coflow that act returns, also one that comes with an error.
func coflowCommand(cmd *cobra.Command, timeout time.Duration, show func(io.Writer, client.Coflow),
	act func(context.Context, *client.Client, client.ID) (client.Coflow, error)) *cobra.Command {
	cmd.GroupID = groupJobs
	cmd.Args = cobra.ExactArgs(1)
	find := coflowArgument(cmd)
	return clusterCommand(cmd, timeout, func(ctx context.Context, c *client.Client, args []string) error {
		id, err := find(ctx, c, args[0])
		if err != nil {
			return err
		}
		cf, err := act(ctx, c, id)
		if cf.ID == 0 {
			return err
		}
		return errors.Join(err, emit(cmd, cf, func(w io.Writer) { show(w, cf) }))
	})
}

func parseAttempts(texts []string) (map[client.FlowID]uint32, error) {
	least := map[client.FlowID]uint32{}
	for _, text := range texts {
		left, right, _ := strings.Cut(text, "=")
		flow, badFlow := strconv.ParseUint(left, 10, 63)
		attempt, badAttempt := strconv.ParseUint(right, 10, 32)
		if badFlow != nil || badAttempt != nil {
			return nil, badInputf("%q names no attempt: write 3=1 for attempt 1 of flow 3", text)
		}
		least[flow] = max(least[flow], uint32(attempt))
	}
	return least, nil
}

func newSealCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seal COFLOW",
		Short: "Name the flows that make a coflow complete",
		Long: `Seal closes a coflow, given by ID or name, to all flows but those that it names, which need not be open yet.
A coflow of streams is complete once a receiver has acknowledged each of them.

A coflow that was registered with entrances has TCP connections. It is complete only by --received, which passes on
your receivers' word that they have everything. Without that it ends unverified. It fails if a connection is known to
have broken, unless you also give --accept-broken.`,
		Example: "  shufflefair seal nightly-42 --flows 16\n  shufflefair seal 893885519494370 --ids 0-7,100",
	}
	count := cmd.Flags().Uint32("flows", 0, "the flows numbered from 0 up to, and not including, this `count`")
	attempts := cmd.Flags().StringSlice("attempts", nil, "the least attempt that will do for each flow that is sent again, as `flow=attempt`, such as 3=1,7=2")
	ids := cmd.Flags().StringSlice("ids", nil, "flows by `number`, such as 0-7,100")
	tunnels := cmd.Flags().Bool("tunnels", false, "the coflow's connections")
	cmd.Flags().StringSlice("hosts", nil, "has no effect, since no seal asks the `hosts`")
	// This spares a job that retries the failure of its coflow; how often was not measured. It is off because wait can then
	// succeed although bytes were lost. Turn it on only if the programs check their own results. See
	// journal/bugs/endings/a-lost-upload-made-a-complete-coflow.md.
	acceptBroken := cmd.Flags().Bool("accept-broken", false, "with --tunnels, let broken connections fail nothing, and take unverified for a success")
	// Only this completes connections. It is off because nothing checks that word. Turn it on once every receiver has said so.
	// See journal/decisions/only-the-jobs-word.md.
	received := cmd.Flags().Bool("received", false, "say that every receiver has all its bytes, as the job has checked")
	// This spares a script the call of wait. It is off because a job may seal before its flows begin. Turn it on if nothing is
	// left to do but wait. See journal/decisions/only-the-log-confirms.md.
	delivered := cmd.Flags().Bool("wait-delivered", false, "wait until every receiver has its bytes, and the coflow is complete")
	cmd.MarkFlagsOneRequired("flows", "ids", "tunnels")
	return coflowCommand(cmd, defaultTimeout, showSummary, func(ctx context.Context, c *client.Client, id client.ID) (client.Coflow, error) {
		seal := client.Seal{Flows: coflow.FirstFlows(int(*count)), Tunnels: *tunnels, AcceptBroken: *acceptBroken, Received: *received}
		if len(*ids) == 0 && (cmd.Flags().Changed("ids") || !cmd.Flags().Changed("flows") && !*tunnels) {
			return client.Coflow{}, badInputf("the seal names no flows: write --ids like 5 or 0-7, or give --flows 0 for a coflow that has none")
		}
		for _, text := range *ids {
			from, to, isRange := strings.Cut(text, "-")
			if !isRange {
				to = from
			}
			first, badFirst := strconv.ParseUint(from, 10, 63)
			last, badLast := strconv.ParseUint(to, 10, 63)
			if badFirst != nil || badLast != nil || last < first {
				return client.Coflow{}, badInputf("%q names no flows: write it like 5 or 0-7", text)
			}
			seal.Flows.AddRange(coflow.FlowRange{First: coflow.FlowID(first), End: coflow.FlowID(last + 1)})
		}
		var err error
		seal.Attempts, err = parseAttempts(*attempts)
		if err != nil {
			return client.Coflow{}, err
		}
		if !*delivered {
			return c.Seal(ctx, id, seal)
		}
		if err := c.SealAndWaitDelivered(ctx, id, seal); err != nil {
			return client.Coflow{}, err
		}
		return client.Coflow{}, emit(cmd, map[string]any{"id": id, "delivered": true}, func(w io.Writer) { fmt.Fprintf(w, "Coflow %d is delivered.\n", id) })
	})
}

func newWaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait COFLOW",
		Short: "Wait until a coflow has ended",
		Long: `Wait exits 0 once the coflow, given by ID or name, is sealed and every receiver has its bytes.
It exits 1 if the coflow is cancelled, fails or is unverified. After a seal with --accept-broken, unverified gives 0.`,
	}
	return coflowCommand(cmd, 0, showSummary, func(ctx context.Context, c *client.Client, id client.ID) (client.Coflow, error) {
		return c.Wait(ctx, id)
	})
}

func newUrgencyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "urgency COFLOW",
		Short: "Change a coflow's place among its own tenant's large ones",
		Long: `Urgency changes that of a running or queued coflow, given by ID or name. A large coflow waits for its tenant's more urgent
ones. It gains nothing against another tenant's, and small coflows go first whatever their urgency.`,
		Example: "  shufflefair urgency nightly-42 --set urgent",
	}
	urgency := cmd.Flags().String("set", "", "urgent, normal or background")
	return coflowCommand(cmd, defaultTimeout, showCoflow, func(ctx context.Context, c *client.Client, id client.ID) (client.Coflow, error) {
		if *urgency == "" {
			return client.Coflow{}, badInputf("give --set urgent, normal or background")
		}
		return c.SetUrgency(ctx, id, client.Urgency(*urgency))
	})
}

func newShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show COFLOW",
		Short: "Show one coflow",
		Long:  "Show describes a coflow, given by ID or name. With --json, an active one's ticket is included.",
	}
	return coflowCommand(cmd, defaultTimeout, showCoflow, func(ctx context.Context, c *client.Client, id client.ID) (client.Coflow, error) {
		return c.Get(ctx, id)
	})
}

func newListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		GroupID: groupJobs,
		Short:   "List coflows, newest first",
		Long: `List shows the registered coflows, and then those that agents have inferred from connections which nobody claims.
An inferred one shows as ended, which is unverified to --state and in JSON. Explain takes its ID, and no other command does.
The limit holds for each kind.

By itself it has only the last few minutes. With --since, --until or --app it reads the records of ended coflows, which are kept
for a week, and shows each one's wait for the network and the tenant that was most in its way. Tiny coflows are summed by application.
If records may be missing, it says so on stderr.`,
		Example: `  shufflefair list --state queued,active
  shufflefair list --app nightly --since 13:55 --until 14:05
  shufflefair list --since 2027-01-31 --until 2027-02-01 --jsonl > records.jsonl`,
		Args: cobra.NoArgs,
	}
	var filter client.Filter
	states := cmd.Flags().StringSlice("state", nil, "only these `states`: queued, active, complete, cancelled, failed or unverified")
	cmd.Flags().StringVar(&filter.Tenant, "tenant", "", "with an administrator's token, only this tenant's")
	cmd.Flags().IntVar(&filter.Limit, "limit", 100, "list at most this many; 0 for all")
	records := addRecordFlags(cmd)
	// This only changes the format. It is off because people read tables. Turn it on to feed another store.
	// See journal/decisions/yesterdays-records.md.
	export := cmd.Flags().Bool("jsonl", false, "write only the records, as a line of JSON each, and all of them unless --limit is given")
	clusterCommand(cmd, defaultTimeout, func(ctx context.Context, c *client.Client, _ []string) error {
		filter.States = make([]client.State, len(*states))
		for i, name := range *states {
			if err := filter.States[i].UnmarshalText([]byte(name)); err != nil {
				return badInput(err)
			}
		}
		if records.areGiven() || *export {
			chosen, err := records.filter(filter.Tenant, time.Now())
			if err != nil {
				return err
			}
			for _, state := range slices.Compact(slices.Sorted(slices.Values(filter.States))) {
				chosen.States = append(chosen.States, apiv1.State(state))
			}
			if filter.Limit < 0 {
				return badInputf("--limit is %d: give a count, or 0 for all", filter.Limit)
			} else if !*export {
				return listRecords(ctx, cmd, c, filter, chosen)
			} else if !cmd.Flags().Changed("limit") {
				filter.Limit = 0
			}
			return exportRecords(cmd, c, chosen, filter.Limit)
		}
		found, err := c.List(ctx, filter)
		if err != nil {
			return err
		}
		inferred, err := c.ListInferred(ctx, filter)
		if err != nil {
			return err
		}
		return emit(cmd, map[string]any{"coflows": found, "inferred": inferred}, func(w io.Writer) {
			t := newTable(w, "id", "tenant", "name", "state", "flows", "delivered", "time")
			for _, cf := range slices.Concat(found, inferred) {
				t.row(cf.ID, cf.Tenant, cf.Name, stateWord(cf.State, cf.Inferred), sealedFlows(cf), deliveredBytes(cf), lifetime(cf))
			}
			t.flush()
		})
	})
	cmd.MarkFlagsMutuallyExclusive("json", "jsonl")
	return cmd
}

func summary(cf client.Coflow) string {
	text := fmt.Sprintf("Coflow %d (%s) is %v", cf.ID, cf.Name, cf.State)
	switch {
	case cf.State == client.Complete && cf.Service == client.Withheld:
		text += fmt.Sprintf(" in %v, and its count is withheld: %s", lifetime(cf), cf.ServiceInDoubt)
	case cf.State == client.Complete:
		text += fmt.Sprintf(": %s in %v", deliveredBytes(cf), lifetime(cf))
	case cf.State.Ended():
		text += ": " + cf.Reason
	case cf.Sealed:
		text += ", and sealed"
	case cf.Provisional:
		text += ", on a provisional ticket"
	}
	return text + "."
}

func showSummary(w io.Writer, cf client.Coflow) { fmt.Fprintln(w, summary(cf)) }

func showCoflow(w io.Writer, cf client.Coflow) {
	t := newTable(w)
	t.row("id", cf.ID)
	t.row("name", cf.Name)
	t.row("tenant", cf.Tenant)
	if cf.Job != "" {
		t.row("job", coflow.Printable(cf.Job))
	}
	if cf.Urgency != "" {
		t.row("urgency", cf.Urgency)
	}
	if cf.Expected > 0 {
		t.row("expected from earlier runs", coflow.Bytes(cf.Expected).Rounded())
	}
	t.row("state", cf.State)
	if cf.Reason != "" {
		t.row("reason", cf.Reason)
	}
	t.row("flows", sealedFlows(cf))
	if cf.AcceptBroken {
		t.row("broken connections", "accepted")
	}
	t.row("stated hosts", cf.Width)
	t.row("delivered", deliveredBytes(cf))
	if cf.ServiceInDoubt != "" {
		t.row("withheld because", cf.ServiceInDoubt)
	}
	if cf.Inherited > 0 {
		t.row("inherited", coflow.Bytes(cf.Inherited).Rounded())
	}
	t.row("registered", cf.RegisteredAt.Local().Format(time.RFC3339))
	if queued := cf.AdmittedAt.Sub(cf.RegisteredAt); queued > 0 {
		t.row("queued for", queued.Round(time.Millisecond))
	}
	t.row("time", lifetime(cf))
	t.flush()
}

func deliveredBytes(cf client.Coflow) string {
	if cf.ServiceIsLowerBound && cf.Service != client.Withheld {
		return "at least " + coflow.Bytes(cf.Service).Rounded()
	}
	return coflow.Bytes(cf.Service).RoundedCount()
}

func sealedFlows(cf client.Coflow) string {
	switch {
	case cf.Inferred:
		return "inferred"
	case !cf.Sealed:
		return "unsealed"
	case cf.Tunnels && cf.Flows == 0:
		return "connections"
	case cf.Tunnels:
		return fmt.Sprint(cf.Flows, " and connections")
	}
	return fmt.Sprint(cf.Flows)
}

// lifetime runs from the registration to the end, or to now.
func lifetime(cf client.Coflow) time.Duration {
	if cf.EndedAt.IsZero() {
		return max(time.Since(cf.RegisteredAt), 0).Round(time.Second)
	}
	return cf.EndedAt.Sub(cf.RegisteredAt).Round(time.Millisecond)
}
