package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/web"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() { register("", newDashboardCommand) }

func newDashboardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "dashboard",
		GroupID: groupOperate,
		Short:   "Serve the live dashboard to a browser on this machine",
		Long: `Dashboard prints an address to open, and serves it until it is interrupted. The page shows what your token may see,
and follows the leader. The address holds a key that works only here and only for looking.

A browser that trusts the cluster's ca.pem can instead open any coordinator's API address, and paste in a token.`,
		Args: cobra.NoArgs,
	}
	listen := cmd.Flags().String("listen", "127.0.0.1:0", "the loopback `address` to bind")
	return clusterCommand(cmd, 0, func(ctx context.Context, c *client.Client, _ []string) error {
		trial, cancel := context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
		if _, err := c.Insight().GetOverview(trial, &apiv1.GetOverviewRequest{}); err != nil {
			return err
		}
		relay, err := web.NewRelay(*listen, c.Insight())
		if err != nil {
			return badInput(err)
		}
		if err = emit(cmd, map[string]string{"dashboard": relay.URL}, func(w io.Writer) { fmt.Fprintln(w, relay.URL) }); err == nil {
			<-ctx.Done()
		}
		return errors.Join(err, relay.Close())
	})
}
