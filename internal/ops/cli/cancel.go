package cli

// A driver that dies leaves its coflows behind, and they keep their places under the tenant's limit until they expire.
// Connectors name an application's coflows alike, so cancel can also end them all by the start of their names.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/client"
)

func newCancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "cancel {COFLOW | --prefix NAME}",
		GroupID: groupJobs,
		Short:   "End a coflow and its flows, or all of an application's",
		Long: `Cancel ends a coflow, given by ID or name. One that has already ended stays as it is. An administrator may cancel any tenant's.

With --prefix it ends each queued or active coflow that has that name, or whose name goes on with a slash. They must all be
of one tenant. Coflows that are registered later are not affected, and the command is safe to repeat.`,
		Example: `  shufflefair cancel nightly-42 --reason "wrong input"
  shufflefair cancel --prefix spark/nightly --dry-run`,
	}
	reason := cmd.Flags().String("reason", "", "what those who wait for it are told")
	prefix := cmd.Flags().String("prefix", "", "the start of the coflows' names, up to a slash, such as flink/JOB")
	dryRun := cmd.Flags().Bool("dry-run", false, "with --prefix, only show the coflows")
	find := coflowArgument(cmd)
	cmd.Args = func(_ *cobra.Command, args []string) error {
		switch byPrefix := cmd.Flags().Changed("prefix"); {
		case !byPrefix && *dryRun:
			return errors.New("--dry-run goes with --prefix; for one coflow, use show")
		case !byPrefix:
			return cobra.ExactArgs(1)(cmd, args)
		case len(args) > 0:
			return errors.New("give a coflow or --prefix, and not both")
		case strings.Trim(*prefix, "/") == "":
			return errors.New("--prefix is empty: give the start of the coflows' names")
		}
		return nil
	}
	return clusterCommand(cmd, defaultTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		if len(args) == 0 {
			found, err := runningUnder(ctx, c, cmd.Flag("tenant").Value.String(), *prefix)
			if err != nil {
				return err
			} else if !*dryRun {
				err = cancelEach(ctx, c, found, *reason)
			}
			return errors.Join(err, showSummaries(cmd, found))
		}
		id, err := find(ctx, c, args[0])
		if err != nil {
			return err
		}
		cf, err := c.Cancel(ctx, id, *reason)
		if err != nil {
			return err
		}
		return emit(cmd, cf, func(w io.Writer) { showSummary(w, cf) })
	})
}

// runningUnder returns the queued and active coflows under a prefix. The newest come first, so a queued one is cancelled
// before an older one's place could go to it.
func runningUnder(ctx context.Context, c *client.Client, tenant, prefix string) ([]client.Coflow, error) {
	found, err := c.List(ctx, client.Filter{Tenant: tenant, States: []client.State{client.Queued, client.Active}})
	if err != nil {
		return nil, err
	}
	parts := strings.TrimSuffix(prefix, "/") + "/"
	found = slices.DeleteFunc(found, func(cf client.Coflow) bool { return !strings.HasPrefix(cf.Name+"/", parts) })
	for _, cf := range found {
		if cf.Tenant != found[0].Tenant {
			return nil, badInputf("both %s and %s have such coflows, so none was cancelled: choose with --tenant", found[0].Tenant, cf.Tenant)
		}
	}
	return found, nil
}

// cancelEach replaces each coflow by what has become of it. It stops at the first error.
func cancelEach(ctx context.Context, c *client.Client, coflows []client.Coflow, reason string) error {
	for i, cf := range coflows {
		ended, err := c.Cancel(ctx, cf.ID, reason)
		if err != nil {
			return fmt.Errorf("%d of %d coflows may be left, so repeat the command: %v", len(coflows)-i, len(coflows), inPlainWords(err))
		}
		coflows[i] = ended
	}
	return nil
}

func showSummaries(cmd *cobra.Command, coflows []client.Coflow) error {
	return emit(cmd, map[string]any{"coflows": coflows}, func(w io.Writer) {
		if len(coflows) == 0 {
			fmt.Fprintln(w, "No queued or active coflow has such a name.")
		}
		for _, cf := range coflows {
			showSummary(w, cf)
		}
	})
}
