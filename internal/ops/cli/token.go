package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{Use: "token", GroupID: groupOperate, Short: "Create and revoke the tokens of tenants, administrators and joining hosts"}
	})
	register("token", newTokenListCommand)
	register("token", newTokenCreateCommand)
	register("token", newTokenInviteCommand)
	register("token", newTokenRevokeCommand)
}

func enrolment(c *client.Client) apiv1.EnrolmentServiceClient {
	return client.Service(c, apiv1.NewEnrolmentServiceClient)
}

func newTokenListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the tokens by id; the tokens themselves are not kept", Args: cobra.NoArgs}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		answer, err := enrolment(c).ListTokens(ctx, &apiv1.ListTokensRequest{})
		return answer, func(w io.Writer) {
			t := newTable(w, "id", "kind", "for", "expires")
			for _, token := range answer.Tokens {
				expires := "never"
				if token.Expires != nil {
					expires = token.Expires.AsTime().Format(time.RFC3339)
				}
				t.row(token.Id, token.Kind, cmp.Or(token.Name, "-"), expires)
			}
			t.flush()
		}, err
	})
}

func newTokenCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create",
		Short:   "Print a new token for a tenant or an administrator",
		Long:    "Create prints a new token, once. To rotate one with no downtime, create the next, hand it out, and then revoke the last.",
		Example: "  (umask 077; shufflefair token create --tenant etl > etl.token)",
		Args:    cobra.NoArgs,
	}
	request := &apiv1.CreateTokenRequest{}
	cmd.Flags().StringVar(&request.Tenant, "tenant", "", "the tenant's `name`")
	// Such a token can change the cluster and act for any tenant, which is why this is off. Turn it on only for an operator. No
	// gain was measured. See journal/decisions/trust.md.
	cmd.Flags().BoolVar(&request.Admin, "admin", false, "make an administrator's token")
	validFor := cmd.Flags().Duration("valid-for", 0, "how long the token works; by default, until it is revoked")
	cmd.MarkFlagsOneRequired("tenant", "admin")
	cmd.MarkFlagsMutuallyExclusive("tenant", "admin")
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		if *validFor != 0 {
			request.ValidFor = durationpb.New(*validFor)
		}
		answer, err := c.Admin().CreateToken(ctx, request)
		return answer, func(w io.Writer) { showToken(cmd, w, answer.Token, answer.Id) }, err
	})
}

func newTokenInviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite",
		Short: "Print a token with which new hosts can join",
		Long: `Invite prints a token for 'shufflefair join'. Until it expires it admits any number of hosts with new names.
With --host it admits that host alone, even if the name is known: that is how a host that lost its disk returns.`,
		Example: "  (umask 077; shufflefair token invite --valid-for 1h > join.token)",
		Args:    cobra.NoArgs,
	}
	host := cmd.Flags().String("host", "", "admit only the host of this `name`")
	validFor := cmd.Flags().Duration("valid-for", 24*time.Hour, "how long the token works")
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		answer, err := enrolment(c).Invite(ctx, &apiv1.InviteRequest{Host: *host, ValidFor: durationpb.New(*validFor)})
		return answer, func(w io.Writer) { showToken(cmd, w, answer.Token, answer.Id) }, err
	})
}

// showToken puts the token alone on stdout, so that it can be sent straight to a file.
func showToken(cmd *cobra.Command, w io.Writer, token, id string) {
	fmt.Fprintln(w, token)
	fmt.Fprintf(cmd.ErrOrStderr(), "This token's id is %s. It will not be shown again.\n", id)
}

func newTokenRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke ID",
		Short: "Revoke a token at once",
		Long: `Revoke stops a token from working. Coflows that were registered with it go on until they are cancelled.
For 14 days after a restore it also takes the id of a token that the restore has undone, and voids its standing tickets.`,
		Args: cobra.ExactArgs(1),
	}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		answer, err := c.Admin().RevokeToken(ctx, &apiv1.RevokeTokenRequest{Id: args[0]})
		return answer, func(w io.Writer) {
			if answer.Unknown {
				fmt.Fprintf(w, "The cluster knows no token %s. If a restore has undone it, its standing tickets are void now.\n", args[0])
				fmt.Fprintln(w, "If not, compare the id with 'shufflefair token list'.")
				return
			}
			fmt.Fprintf(w, "Revoked token %s.\n", args[0])
		}, err
	})
}
