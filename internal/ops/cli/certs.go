package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
	"github.com/shufflefair/shufflefair/internal/sys/textfile"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() {
	register("", func() *cobra.Command {
		return &cobra.Command{
			Use:     "certs",
			GroupID: groupOperate,
			Short:   "Renew this node's certificate, or replace the cluster's authority",
			Long: `Certificates renew themselves, so these commands are for the exceptions. They work on the files of the node
where they run, and its daemon follows within a second.

To replace the authority, generate one with new-authority. Then run trust, sign-with and retire, each on every coordinator.
Agents follow within ` + trust.RenewalPeriod.String() + `: before each next step, let 'shufflefair doctor' confirm that all have.`,
		}
	})
	for _, step := range []struct {
		use, short string
		do         func(ctx context.Context, n *localNode, args []string) error
	}{
		{"show", "Show this node's certificate", func(context.Context, *localNode, []string) error { return nil }},
		{"renew", "Replace this node's key and certificate now", renewNow},
		{"issue NAME DIR", "On a coordinator: write the directory of another coordinator that the configuration lists", issueCoordinator},
		{"admin-token FILE", "On a coordinator: write a new administrator's token to a file, if you have lost yours", recoverAdminToken},
		{"new-authority FILE", "Generate the cluster's next authority into a secret file", newAuthority},
		{"trust FILE", "Step 1, on each coordinator: trust the next authority too", trustAuthority},
		{"sign-with FILE", "Step 2, on each coordinator: sign with the next authority", signWithAuthority},
		{"retire", "Step 3, on each coordinator: trust only the authority that signs", func(_ context.Context, n *localNode, _ []string) error { return n.Retire() }},
	} {
		register("certs", func() *cobra.Command { return certsCommand(step.use, step.short, step.do) })
	}
}

// A localNode is the coordinator or agent whose files are on this machine.
type localNode struct {
	*trust.Node
	cluster *config.Cluster
	file    string
	shown   *trust.Node // whose certificate the command prints at its end
}

func certsCommand(use, short string, do func(context.Context, *localNode, []string) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(strings.Count(use, " "))}
	file := cmd.Flags().String("config", config.DefaultFile, "this node's configuration `file`")
	credentials := cmd.Flags().String("credentials", "", "the `directory` with this node's certificate")
	fromEnvironment(cmd.Flags(), "config", "credentials")
	jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cluster, err := config.Load(*file)
		if err != nil {
			return badInput(err)
		}
		node, err := trust.LoadNode(cmp.Or(*credentials, cluster.Paths.Credentials))
		if err != nil {
			return badInput(err)
		}
		local := &localNode{Node: node, cluster: cluster, file: *file, shown: node}
		if err := do(cmd.Context(), local, args); err != nil {
			return inPlainWords(err)
		}
		s := local.shown.Describe()
		return emit(cmd, s, func(w io.Writer) {
			fmt.Fprintf(w, "%v: valid until %s, signed by %s, trusts %s\n", s.Identity, s.Expires.Format(time.DateOnly), s.SignedBy, strings.Join(s.Trusts, " and "))
		})
	}
	return cmd
}

func renewNow(ctx context.Context, n *localNode, _ []string) error {
	return n.Renew(ctx, true, renewer(n.cluster.APIAddresses, n.Node))
}

// renewer asks the coordinators on an agent's behalf. It connects anew each time, as they and the authorities may have changed.
func renewer(coordinators func() []string, node *trust.Node) trust.Renewer {
	return func(ctx context.Context, r trust.Renewal) (trust.Issuance, error) {
		c, err := client.New(client.Config{Coordinators: coordinators(), CA: node.Roots(), Token: node.Pass()})
		if err != nil {
			return trust.Issuance{}, err
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
		answer, err := enrolment(c).Renew(ctx, &apiv1.RenewRequest{Certificate: r.Certificate, Key: r.Key, Signature: r.Signature, Now: r.Now})
		return issuanceOf(answer.GetGrant()), err
	}
}

func issueCoordinator(_ context.Context, n *localNode, args []string) error {
	name := args[0]
	dir := args[1]
	i := slices.IndexFunc(n.cluster.Coordinators, func(c config.Coordinator) bool { return c.Name == name })
	if i < 0 {
		return badInputf("%s has no coordinator %q: add it under [[coordinators]] first", n.file, name)
	}
	authority, err := n.Authority()
	if err != nil {
		return badInput(err)
	}
	address, _, _ := net.SplitHostPort(n.cluster.Coordinators[i].API)
	credentials, err := authority.Issue(trust.Coordinator, name, 0, address)
	if err != nil {
		return err
	}
	credentials.Roots = n.Roots()
	text, err := textfile.Read(n.file)
	if err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return badInput(err)
	}
	if err := errors.Join(credentials.Write(dir), os.WriteFile(filepath.Join(dir, config.FileName), text, 0o644)); err != nil {
		return err
	}
	if err := durable.SyncTree(dir); err != nil {
		return err
	}
	n.shown, err = trust.LoadNode(dir)
	return err
}

func newAuthority(_ context.Context, n *localNode, args []string) error {
	authority, err := n.NextAuthority()
	if err != nil {
		return err
	}
	return writeSecret(args[0], func() ([]byte, error) { return authority.Secret(), nil })
}

func recoverAdminToken(ctx context.Context, n *localNode, args []string) error {
	authority, err := n.Authority()
	if err != nil {
		return badInput(err)
	}
	c, err := client.New(client.Config{Coordinators: n.cluster.APIAddresses(), CA: n.Roots(), Token: authority.RecoveryToken()})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	var made *apiv1.CreateTokenResponse
	err = writeSecret(args[0], func() (secret []byte, err error) {
		made, err = c.Admin().CreateToken(ctx, &apiv1.CreateTokenRequest{Admin: true})
		return []byte(made.GetToken() + "\n"), err
	})
	if err != nil && made != nil {
		_, unrevoked := c.Admin().RevokeToken(ctx, &apiv1.RevokeTokenRequest{Id: made.Id})
		return errors.Join(err, unrevoked)
	}
	return err
}

// writeSecret never replaces a file, which might be the only copy of another secret. It draws the secret only once it has the file.
func writeSecret(path string, draw func() ([]byte, error)) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return badInput(err)
	}
	secret, err := draw()
	if err == nil {
		_, err = file.Write(secret)
	}
	if err := errors.Join(err, file.Sync(), file.Close(), durable.SyncDir(filepath.Dir(path))); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func trustAuthority(_ context.Context, n *localNode, args []string) error {
	next, err := readAuthority(args[0])
	if err != nil {
		return err
	}
	return n.Trust(next)
}

func signWithAuthority(ctx context.Context, n *localNode, args []string) error {
	next, err := readAuthority(args[0])
	if err == nil {
		err = n.SignWith(next)
	}
	if err != nil {
		return err
	}
	return n.Renew(ctx, false, nil)
}

func readAuthority(path string) (*trust.Authority, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, badInput(err)
	}
	authority, err := trust.ParseAuthority(text)
	if err != nil {
		return nil, badInputf("%s: %w: use the file that 'shufflefair certs new-authority' wrote", path, err)
	}
	return authority, nil
}
