package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/agent/inplace"
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{Use: "in-place", GroupID: groupOperate, Short: "Remove the kernel's programs that schedule connections in place"}
	})
	register("in-place", newInPlaceRemoveCommand)
}

func newInPlaceRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove",
		Short: "Detach the programs that this host's agent has left, and leave every connection running",
		Long: `An agent that stops leaves its programs in the kernel, where they hold claimed connections to the floor until it is back.
This removes them. The connections go on at full speed, unscheduled. Stop the agent first.`,
		Args: cobra.NoArgs,
	}
	var where config.Overrides
	cmd.Flags().StringVar(&where.File, "config", config.DefaultFile, "the cluster's configuration `file`")
	cmd.Flags().StringVar(&where.Paths.Credentials, "credentials", "", "the `directory` with this host's certificate")
	fromEnvironment(cmd.Flags(), "config")
	fromEnvironment(cmd.Flags(), "credentials")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, err := config.LoadAgent(where)
		if err != nil {
			return badInput(err)
		}
		agent, err := sock.DialLocal(node.Paths.Socket)
		if err == nil {
			agent.Close()
			return fmt.Errorf("the agent of %s is running, and would go on taking claims: stop it first", node.Self.Name)
		}
		pins := inplace.LastPins(node)
		removed, err := clamp.Remove(pins)
		switch {
		case err != nil:
			return fmt.Errorf("%w: run this as root, or as the agent's user", err)
		case removed:
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "Removed the programs in", pins)
		default:
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "There are no programs in", pins)
		}
		return err
	}
	return cmd
}
