package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{
			Use:     "member",
			GroupID: groupOperate,
			Short:   "List, add and remove coordinators, and move the leadership",
			Long: `These commands change a running cluster, and each is safe to repeat. To replace a coordinator, add the new one and
then remove the old. A machine that keeps its name and address needs neither: start it with an empty data directory.
docs/runbook.md has the steps.`,
		}
	})
	register("member", func() *cobra.Command {
		cmd := &cobra.Command{Use: "list", Short: "List the coordinators, and how far each one's log reaches", Args: cobra.NoArgs}
		return memberCommand(cmd, func(context.Context, *client.Client, []string) error { return nil })
	})
	register("member", func() *cobra.Command {
		return memberCommand(&cobra.Command{
			Use:     "add NAME RAFT-ADDRESS",
			Short:   "Add a coordinator that is running, or give a member a new address",
			Example: "  shufflefair member add c4 10.0.0.4:7401",
			Args:    cobra.ExactArgs(2),
		}, addMember)
	})
	register("member", func() *cobra.Command {
		cmd := &cobra.Command{Use: "remove NAME", Short: "Remove a coordinator, running or not", Args: cobra.ExactArgs(1)}
		return memberCommand(cmd, removeMember)
	})
	register("member", func() *cobra.Command {
		cmd := &cobra.Command{Use: "lead NAME", Short: "Move the leadership to a member", Args: cobra.ExactArgs(1)}
		return memberCommand(cmd, moveLeadership)
	})
}

// memberCommand makes a change, and then shows the members.
func memberCommand(cmd *cobra.Command, change func(context.Context, *client.Client, []string) error) *cobra.Command {
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		if err := change(ctx, c, args); err != nil {
			return nil, nil, err
		}
		status, err := c.Admin().GetStatus(ctx, &apiv1.GetStatusRequest{})
		return status, func(w io.Writer) { showMembers(w, status.Members) }, err
	})
}

func membership(c *client.Client) apiv1.MembershipServiceClient {
	return client.Service(c, apiv1.NewMembershipServiceClient)
}

func addMember(ctx context.Context, c *client.Client, args []string) error {
	_, err := membership(c).AddMember(ctx, &apiv1.AddMemberRequest{Name: args[0], Address: args[1]})
	return err
}

// removeMember looks the name up first, since the API cannot tell a mistyped one from a repeated call.
func removeMember(ctx context.Context, c *client.Client, args []string) error {
	status, err := atLeader(c).GetStatus(ctx, &apiv1.GetStatusRequest{})
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(status.Members, func(m *apiv1.Member) bool { return m.Name == args[0] }) {
		return badInputf("%q is not a member: see 'shufflefair member list'", args[0])
	}
	_, err = membership(c).RemoveMember(ctx, &apiv1.RemoveMemberRequest{Name: args[0]})
	return err
}

func moveLeadership(ctx context.Context, c *client.Client, args []string) error {
	_, err := membership(c).MoveLeadership(ctx, &apiv1.MoveLeadershipRequest{Name: args[0]})
	return err
}

func showMembers(w io.Writer, members []*apiv1.Member) {
	table := newTable(w, "coordinator", "address", "role", "log (term:entry)", "version", "problem")
	for _, m := range members {
		table.row(m.Name, m.Address, m.Role, fmt.Sprintf("%d:%d", m.LastTerm, m.LastIndex), m.Version, m.Problem)
	}
	table.flush()
}
