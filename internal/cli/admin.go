package cli

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
)

// An adminCall is the body of a command that steers a cluster. It returns the answer, and a way to show it to people.
type adminCall func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error)

// adminCommand completes cmd with the flags, the connection and the output that all such commands share.
func adminCommand(cmd *cobra.Command, call adminCall) *cobra.Command {
	conn := connectionFlags(cmd)
	jsonFlag(cmd)
	timeout := cmd.Flags().Duration("timeout", 30*time.Second, "give up after this long")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := conn.client()
		if err != nil {
			return err
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		answer, forPeople, err := call(ctx, c, args)
		if err != nil {
			return inPlainWords(err)
		}
		text, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(answer)
		if err != nil {
			return err
		}
		return emit(cmd, json.RawMessage(text), forPeople)
	}
	return cmd
}

// inPlainWords keeps a coordinator's reason and drops the protocol's code, which becomes the exit code.
func inPlainWords(err error) error {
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
