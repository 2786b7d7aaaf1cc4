// Package cli holds shufflefair's commands, one to a file. Each file registers its command in an init function.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/controlbench"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/runbench"
)

// The exit codes.
const (
	exitOK     = 0
	exitFailed = 1 // the work was tried, and it failed or a promise broke
	exitUsage  = 2 // bad usage or input
	exitVoid   = 3 // nothing broke, but the run cannot show that every promise held
)

// The sections of `shufflefair --help`, for a command's GroupID.
const (
	groupStart   = "start"
	groupJobs    = "jobs"
	groupOperate = "operate"
	groupLab     = "lab"
)

// builders holds the functions that make each command's children, by the parent's path below the root.
var builders = map[string][]func() *cobra.Command{}

// register adds a command below parent, which is "" for the root or a path such as "bench".
func register(parent string, build func() *cobra.Command) {
	builders[parent] = append(builders[parent], build)
}

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{Use: "bench", GroupID: groupLab, Short: "Measure real processes, sockets and disks"}
	})
}

// A usageError is the caller's mistake.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

// badInput marks err, unless it is nil, as bad usage or input. Any other error from a command is a failure.
func badInput(err error) error {
	if err == nil {
		return nil
	}
	return usageError{err}
}

// badInputf is badInput of a new error.
func badInputf(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// Main runs the process's command line and returns its exit code. A first interrupt cancels the command's context; a second kills.
func Main() int {
	cluster.RunChild()
	controlbench.RunChild()
	runbench.RunChild()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Run runs one command line and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRoot()
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	parsed := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(applyEnvironment(cmd.Flags()), cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		parsed = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitOK
	}
	fmt.Fprintf(stderr, "shufflefair: %s\n", trust.Redact(err.Error()))
	var child childError
	switch {
	case errors.As(err, &child):
		return child.code
	case !parsed:
		fmt.Fprintf(stderr, "See '%s --help'.\n", cmd.CommandPath())
		return exitUsage
	case errors.As(err, new(usageError)):
		return exitUsage
	case report.IsVoid(err):
		return exitVoid
	}
	return exitFailed
}

// Commands returns the tree of all commands, from which the reference in docs/reference is generated.
func Commands() *cobra.Command { return newRoot() }

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "shufflefair",
		Short: "Finish shuffles fast, blind to size, while every tenant keeps its share",
		Long: `Shufflefair schedules the shuffles of many tenants across a cluster's network, without being told their sizes.
Each shuffle is a coflow: a set of flows between hosts that is useful only when all of them have arrived.

Commands exit 0 when all went well, 1 when the work failed or a promise broke, 2 on bad usage or input, and 3 when
nothing broke but a measured run is void for some promise.`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddGroup(
		&cobra.Group{ID: groupStart, Title: "Try it:"},
		&cobra.Group{ID: groupJobs, Title: "Move data:"},
		&cobra.Group{ID: groupOperate, Title: "Run a cluster:"},
		&cobra.Group{ID: groupLab, Title: "Measure:"})
	addChildren(root, "")
	return root
}

func addChildren(parent *cobra.Command, path string) {
	for _, build := range builders[path] {
		child := build()
		refuseAmbiguousNumbers(child.Flags())
		parent.AddCommand(child)
		addChildren(child, child.CommandPath()[len(parent.Root().Name())+1:])
		if !child.Runnable() {
			// Left alone, cobra answers a mistyped subcommand with help and success.
			child.Args = cobra.NoArgs
			child.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
	}
	defineTerms(parent)
}
