package cli

import (
	"context"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
)

// An adminCall is the body of a command that steers a cluster. It returns the answer, and a way to show it to people.
type adminCall func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error)

// defaultTimeout covers many failovers.
const defaultTimeout = 30 * time.Second

// clusterCommand completes cmd with the flags and the connection of a command that calls the coordinators.
func clusterCommand(cmd *cobra.Command, timeout time.Duration, run func(ctx context.Context, c *client.Client, args []string) error) *cobra.Command {
	conn := connectionFlags(cmd)
	jsonFlag(cmd)
	cmd.Flags().DurationVar(&timeout, "timeout", timeout, "give up after this long; 0 for never")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := conn.client()
		if err != nil {
			return err
		}
		defer c.Close()
		ctx := cmd.Context()
		if timeout != 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		return inPlainWords(run(ctx, c, args))
	}
	return cmd
}

// adminCommand is a clusterCommand that prints an answer of the API.
func adminCommand(cmd *cobra.Command, call adminCall) *cobra.Command {
	return clusterCommand(cmd, defaultTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		answer, forPeople, err := call(ctx, c, args)
		if err != nil {
			return err
		}
		return emitAnswer(cmd, answer, forPeople)
	})
}

func emitAnswer(cmd *cobra.Command, answer proto.Message, forPeople func(io.Writer)) error {
	text, err := apiJSON(answer)
	if err != nil {
		return err
	}
	return emit(cmd, text, forPeople)
}

// inPlainWords reduces a coordinator's error to its reason. The error's code decides only the exit code.
func inPlainWords(err error) error {
	if errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrNoCoordinators) {
		return badInput(err)
	}
	answer, is := errors.AsType[*connect.Error](err)
	if !is {
		return err
	}
	plain := errors.New(answer.Message())
	if code := answer.Code(); code == connect.CodeInvalidArgument || code == connect.CodeNotFound {
		return badInput(plain)
	}
	return plain
}

// ifGiven is value if its flag was given, and otherwise nil, which leaves the setting as it is.
func ifGiven[T any](cmd *cobra.Command, flag string, value T) *T {
	if !cmd.Flags().Changed(flag) {
		return nil
	}
	return &value
}
