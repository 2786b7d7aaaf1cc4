package cli

// A pipe or a socket ends alike whether its program has finished or failed. Only that program's parent learns which, so
// forward and send run it themselves, and take its success for the job's word.

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// stopPatience is how long a command may take to end after SIGTERM, before it is killed.
const stopPatience = 10 * time.Second

// splitAtDash parts a command's own arguments from the command line after "--".
func splitAtDash(cmd *cobra.Command, args []string) (own, command []string) {
	if dash := cmd.ArgsLenAtDash(); dash >= 0 {
		return args[:dash], args[dash:]
	}
	return args, nil
}

// argsAndCommand checks the arguments before "--", and that any program after it can be found.
func argsAndCommand(check cobra.PositionalArgs) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		own, command := splitAtDash(cmd, args)
		if err := check(cmd, own); err != nil || cmd.ArgsLenAtDash() < 0 {
			return err
		} else if len(command) == 0 {
			return errors.New("no command follows --")
		}
		_, err := exec.LookPath(command[0])
		return err
	}
}

// newChild prepares a command that has this process's standard streams, and is stopped when ctx ends.
func newChild(ctx context.Context, cmd *cobra.Command, command []string) *exec.Cmd {
	child := exec.CommandContext(ctx, command[0], command[1:]...)
	child.Stdin, child.Stdout, child.Stderr = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	child.WaitDelay = stopPatience
	return child
}

// A childError is the failure of a command that forward or send has run. They exit with its code.
type childError struct {
	error
	code int
}

// childFailure turns the result of a command's Run or Wait into a childError, with the code that a shell would show.
func childFailure(child *exec.Cmd, err error) error {
	if err == nil {
		return nil
	}
	failure := childError{fmt.Errorf("%s has failed: %w", child.Args[0], err), exitFailed}
	if exit, is := errors.AsType[*exec.ExitError](err); is {
		failure.code = exit.ExitCode()
		if status, is := exit.Sys().(syscall.WaitStatus); is && status.Signaled() {
			failure.code = 128 + int(status.Signal())
		}
	}
	return failure
}
