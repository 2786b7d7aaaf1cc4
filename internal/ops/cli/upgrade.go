package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{
			Use:     "upgrade",
			GroupID: groupOperate,
			Short:   "Upgrade to another release",
			Long: `Take a 'shufflefair backup', replace the binary, and restart the nodes: first the coordinators, and then the agents.
If 'shufflefair version' shows the same protocol for both releases, restart the coordinators one at a time.
Otherwise restart them together. Their first leader then converts the stored state, and only the backup leads back.
'shufflefair status' and 'shufflefair doctor' show which versions run.`,
		}
	})
	register("upgrade", newUpgradeFinishCommand)
}

func newUpgradeFinishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish",
		Short: "Show the protocol of the cluster's stored state",
		Long:  `Finish changes nothing, and no upgrade needs it: a new release's first leader converts the stored state by itself.`,
		Args:  cobra.NoArgs,
	}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		answer, err := c.Admin().FinishUpgrade(ctx, &apiv1.FinishUpgradeRequest{})
		return answer, func(w io.Writer) { fmt.Fprintf(w, "The cluster uses protocol %d.\n", answer.Protocol) }, err
	})
}
