package cli

import (
	"context"
	"io"
	"math"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{Use: "rack", GroupID: groupOperate, Short: "List racks, and set the capacity of their uplinks",
			Long: "Put hosts into a rack with 'host set --rack' or 'join --rack'."}
	})
	register("rack", newRackListCommand)
	register("rack", newRackSetCommand)
	register("rack", newRackUnsetCommand)
}

func newRackListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the racks, with what coflows take of their uplinks", Args: cobra.NoArgs}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		status, err := atLeader(c).GetStatus(ctx, &apiv1.GetStatusRequest{})
		return status, func(w io.Writer) { showRacks(w, status.Racks...) }, err
	})
}

func newRackSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set NAME",
		Short:   "Set the capacity of a rack's uplink; running coflows follow at once",
		Example: "  shufflefair host set 'rack3-*' --rack rack3\n  shufflefair rack set rack3 --uplink 250Gbps",
	}
	var uplink config.Rate
	cmd.Flags().Var(&uplink, "uplink", "the payload that can leave the rack, and enter it, such as 250Gbps")
	_ = cmd.MarkFlagRequired("uplink") // The call fails only for an unknown flag.
	return putRackCommand(cmd, &uplink)
}

func newRackUnsetCommand() *cobra.Command {
	return putRackCommand(&cobra.Command{Use: "unset NAME", Short: "Forget the capacity of a rack's uplink"}, new(config.Rate))
}

func putRackCommand(cmd *cobra.Command, uplink *config.Rate) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		answer, err := c.Admin().PutRack(ctx, &apiv1.PutRackRequest{Name: args[0], UplinkMbps: uplink.Mbps()})
		return answer.GetRack(), func(w io.Writer) { showRacks(w, answer.Rack) }, err
	})
}

var uplinkStates = map[apiv1.UplinkState]string{
	apiv1.UplinkState_UPLINK_STATE_CLEAR: "clear", apiv1.UplinkState_UPLINK_STATE_UNKNOWN: "unknown",
	apiv1.UplinkState_UPLINK_STATE_FULL: "full", apiv1.UplinkState_UPLINK_STATE_CONGESTED: "congested",
}

func showRacks(w io.Writer, racks ...*apiv1.Rack) {
	t := newTable(w, "rack", "hosts", "uplink", "up", "down", "state")
	for _, r := range racks {
		uplink := "unknown"
		if r.UplinkMbps > 0 {
			uplink = config.Mbps(r.UplinkMbps).String()
		}
		t.row(r.Name, r.Hosts, uplink, config.Mbps(math.Round(r.UpMbps)), config.Mbps(math.Round(r.DownMbps)), uplinkStates[max(r.Up, r.Down)])
	}
	t.flush()
}
