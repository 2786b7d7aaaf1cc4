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
			Short:   "Finish a rolling upgrade",
			Long: `If 'shufflefair version' shows that two releases share a protocol, replace the binary and restart the nodes, with jobs running:
the coordinators one at a time, and the agents in batches of any size. To roll back, do the same with the old binary.
'shufflefair status' and 'shufflefair doctor' show which versions run.

Releases 0.2.0 and 0.3.0 share none. Follow the changelog for that step.`,
		}
	})
	register("upgrade", newUpgradeFinishCommand)
}

func newUpgradeFinishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish",
		Short: "Let the cluster use the new release's protocol, and give up the way back",
		Long: `Finish lets the coordinators store their state in the newest protocol, and turns on whatever needs that protocol.
It is refused until every coordinator and every live agent runs the new release. It must precede the next upgrade.

Afterwards the previous release can no longer read the coordinators' disks, so take a 'shufflefair backup' first.`,
		Args: cobra.NoArgs,
	}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		answer, err := c.Admin().FinishUpgrade(ctx, &apiv1.FinishUpgradeRequest{})
		return answer, func(w io.Writer) {
			if answer.Protocol == answer.PreviousProtocol {
				fmt.Fprintf(w, "The cluster uses protocol %d already.\n", answer.Protocol)
			} else {
				fmt.Fprintf(w, "The cluster has gone from protocol %d to %d.\n", answer.PreviousProtocol, answer.Protocol)
			}
		}, err
	})
}
