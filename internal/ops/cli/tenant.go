package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{Use: "tenant", GroupID: groupOperate, Short: "Add tenants, and change their weights and limits"}
	})
	register("tenant", newTenantListCommand)
	register("tenant", newTenantSetCommand)
	register("tenant", newTenantRemoveCommand)
}

func newTenantListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the tenants", Args: cobra.NoArgs}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		status, err := atLeader(c).GetStatus(ctx, &apiv1.GetStatusRequest{})
		return status, func(w io.Writer) { showTenants(w, status.Tenants...) }, err
	})
}

func newTenantSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set NAME",
		Short: "Add a tenant, or change one; running coflows follow at once",
		Long: `Set adds a tenant, or changes what is given of one. A name like data/etl makes it a team of the department data, which
is added too if it is new. Departments divide a port first, and then their teams.

--min and --cap are for each port, as a rate or as a part of that port. Minimums that do not fit are refused.`,
		Example: "  shufflefair tenant set data/etl --weight 3 --min 5Gbps --cap 40%",
		Args:    cobra.ExactArgs(1),
	}
	weight := cmd.Flags().Float64("weight", 1, "its share of a contended port, relative to the others'")
	var least, most config.PortRate
	cmd.Flags().Var(&least, "min", "what it is promised on each port, like 5Gbps or 20%; 0 for only its share of the slice")
	cmd.Flags().Var(&most, "cap", "the most that it gets on each port, even an idle one; 0 for no limit")
	rate := func(flag string, p config.PortRate) *apiv1.PortRate {
		if !cmd.Flags().Changed(flag) {
			return nil
		}
		return &apiv1.PortRate{Mbps: float64(p.Rate / coflow.Mbps), Part: p.Part}
	}
	active := cmd.Flags().Uint32("max-active", 0, "coflows that it may run at once; 0 for the cluster's limit")
	queued := cmd.Flags().Uint32("max-queued", 0, "coflows that may wait for admission; 0 for the cluster's limit")
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		answer, err := c.Admin().PutTenant(ctx, &apiv1.PutTenantRequest{
			Name:      args[0],
			Weight:    ifGiven(cmd, "weight", *weight),
			MaxActive: ifGiven(cmd, "max-active", *active),
			MaxQueued: ifGiven(cmd, "max-queued", *queued),
			Min:       rate("min", least),
			Cap:       rate("cap", most),
		})
		return answer.GetTenant(), func(w io.Writer) { showTenants(w, answer.Tenant) }, err
	})
}

func newTenantRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Remove a tenant that has no unfinished coflow, and its tokens", Args: cobra.ExactArgs(1)}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		answer, err := c.Admin().RemoveTenant(ctx, &apiv1.RemoveTenantRequest{Name: args[0]})
		return answer, func(w io.Writer) { fmt.Fprintf(w, "Removed tenant %s.\n", args[0]) }, err
	})
}

func showTenants(w io.Writer, tenants ...*apiv1.Tenant) {
	t := newTable(w, "tenant", "weight", "active", "queued", "tokens", "min", "cap", "got in 1m", "promised")
	for _, tenant := range tenants {
		most := showPortRate(tenant.Cap)
		if tenant.Cap != nil && tenant.AtCapSeconds > 0 {
			most += ", reached"
		}
		t.row(tenant.Name, tenant.Weight,
			fmt.Sprintf("%d of %d", tenant.Coflows.GetActive(), tenant.MaxActive),
			fmt.Sprintf("%d of %d", tenant.Coflows.GetQueued(), tenant.MaxQueued),
			len(tenant.TokenIds), showPortRate(tenant.Min), most,
			coflow.Bytes(tenant.ReceivedBytes).Rounded(), coflow.Bytes(tenant.GuaranteedBytes).Rounded())
	}
	t.flush()
}

func showPortRate(p *apiv1.PortRate) string {
	if p == nil {
		return "-"
	}
	return config.PortRate{Rate: coflow.Rate(p.Mbps) * coflow.Mbps, Part: p.Part}.String()
}
