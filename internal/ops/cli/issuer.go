package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/textfile"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{Use: "issuer", GroupID: groupOperate, Short: "Let tenants and administrators come with a JWT from OpenID Connect or Kubernetes"}
	})
	register("issuer", newIssuerSetCommand)
	register("issuer", newIssuerListCommand)
	register("issuer", newIssuerRemoveCommand)
}

func newIssuerSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set NAME",
		Short: "Trust an issuer's JWTs, or replace all that is set for it",
		Long: `Set lets a JWT be used wherever a token is. The JWT must be signed by the issuer, be meant for the audience, and match a rule.

A rule names a claim and a value, which may end in * for any text. A claim that is a list, such as groups, must include the value.
The rules for administrators are tried first, and then those for tenants in the order given.`,
		Example: `  shufflefair issuer set sso --url https://login.example.com --audience shufflefair --admin groups=platform --tenant etl:groups=data-eng
  shufflefair issuer set k8s --url https://kubernetes.default.svc.cluster.local --audience shufflefair --keys jwks.json \
    --tenant 'etl:sub=system:serviceaccount:etl:*'`,
		Args: cobra.ExactArgs(1),
	}
	i := new(apiv1.Issuer)
	flags := cmd.Flags()
	flags.StringVar(&i.Url, "url", "", "the issuer, exactly as its tokens' iss claim has it")
	flags.StringVar(&i.Audience, "audience", "", "what a token's aud claim must include")
	caFile := flags.String("issuer-ca", "", "the `file` with the authority of the issuer's server, if the coordinators' systems do not know it")
	keysFile := flags.String("keys", "", "the `file` with the issuer's JSON Web Key Set, if the coordinators cannot fetch that")
	admins := flags.StringArray("admin", nil, "admit `CLAIM=VALUE` as an administrator; may be repeated")
	tenants := flags.StringArray("tenant", nil, "a rule of the form `TENANT:CLAIM=VALUE`; may be repeated")
	_ = cmd.MarkFlagRequired("url") // The call fails only for an unknown flag.
	_ = cmd.MarkFlagRequired("audience")
	cmd.MarkFlagsOneRequired("admin", "tenant")
	cmd.MarkFlagsMutuallyExclusive("issuer-ca", "keys")
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (_ proto.Message, _ func(io.Writer), err error) {
		i.Name = args[0]
		i.Ca, err = readIfNamed(*caFile)
		if err != nil {
			return nil, nil, err
		}
		i.Keys, err = readIfNamed(*keysFile)
		if err != nil {
			return nil, nil, err
		}
		i.Rules, err = parseRules(*admins, *tenants)
		if err != nil {
			return nil, nil, err
		}
		_, err = c.Admin().PutIssuer(ctx, &apiv1.PutIssuerRequest{Issuer: i})
		return i, func(w io.Writer) { showIssuers(w, i) }, err
	})
}

func readIfNamed(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := textfile.Read(path)
	return string(text), badInput(err)
}

func parseRules(admins, tenants []string) (rules []*apiv1.Rule, _ error) {
	for _, text := range admins {
		claim, value, found := strings.Cut(text, "=")
		if !found {
			return nil, badInputf("--admin %s: write it like groups=platform", text)
		}
		rules = append(rules, &apiv1.Rule{Claim: claim, Value: value, Admin: true})
	}
	for _, text := range tenants {
		left, value, _ := strings.Cut(text, "=")
		tenant, claim, found := strings.Cut(left, ":")
		if !found || value == "" {
			return nil, badInputf("--tenant %s: write it like etl:groups=data-eng", text)
		}
		rules = append(rules, &apiv1.Rule{Claim: claim, Value: value, Tenant: tenant})
	}
	return rules, nil
}

func newIssuerListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the issuers and their rules", Args: cobra.NoArgs}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		answer, err := c.Admin().ListIssuers(ctx, &apiv1.ListIssuersRequest{})
		return answer, func(w io.Writer) { showIssuers(w, answer.Issuers...) }, err
	})
}

func newIssuerRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove NAME", Short: "Stop taking an issuer's JWTs, at once", Args: cobra.ExactArgs(1)}
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		answer, err := c.Admin().RemoveIssuer(ctx, &apiv1.RemoveIssuerRequest{Name: args[0]})
		return answer, func(w io.Writer) { fmt.Fprintf(w, "Removed issuer %s.\n", args[0]) }, err
	})
}

func showIssuers(w io.Writer, issuers ...*apiv1.Issuer) {
	t := newTable(w, "issuer", "url", "audience", "admits", "as")
	for _, i := range issuers {
		for _, r := range i.Rules {
			as := "tenant " + cmp.Or(r.Tenant, "(removed)")
			if r.Admin {
				as = "administrator"
			}
			t.row(i.Name, i.Url, i.Audience, r.Claim+"="+r.Value, as)
		}
	}
	t.flush()
}
