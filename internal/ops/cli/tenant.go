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
		Use:     "set NAME",
		Short:   "Add a tenant, or change one; running coflows follow at once",
		Example: "  shufflefair tenant set etl --weight 3 --max-active 500",
		Args:    cobra.ExactArgs(1),
	}
	weight := cmd.Flags().Float64("weight", 1, "its share of the reserved slice, relative to the others'")
	active := cmd.Flags().Uint32("max-active", 0, "coflows that it may run at once; 0 for the cluster's limit")
	queued := cmd.Flags().Uint32("max-queued", 0, "coflows that may wait for admission; 0 for the cluster's limit")
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		answer, err := c.Admin().PutTenant(ctx, &apiv1.PutTenantRequest{
			Name:      args[0],
			Weight:    ifGiven(cmd, "weight", *weight),
			MaxActive: ifGiven(cmd, "max-active", *active),
			MaxQueued: ifGiven(cmd, "max-queued", *queued),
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
	t := newTable(w, "tenant", "weight", "active", "queued", "tokens")
	for _, tenant := range tenants {
		t.row(tenant.Name, tenant.Weight,
			fmt.Sprintf("%d of %d", tenant.Coflows.GetActive(), tenant.MaxActive),
			fmt.Sprintf("%d of %d", tenant.Coflows.GetQueued(), tenant.MaxQueued),
			len(tenant.TokenIds))
	}
	t.flush()
}
