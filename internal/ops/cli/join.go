package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/net/kube"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
	"github.com/shufflefair/shufflefair/internal/sys/textfile"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() { register("", newJoinCommand) }

// membershipTimeout is how long a host that has joined waits to hear whether it still belongs. With no answer, it goes on.
const membershipTimeout = 3 * time.Second

func newJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "join",
		GroupID: groupOperate,
		Short:   "Add this host to a running cluster, with a token from 'token invite'",
		Long: `Join generates a key, has the cluster certify it, and writes all that 'shufflefair agent' needs. The key never leaves this host.

Run it before every start of the agent. A host that has joined already needs no token and no coordinator for that: it takes the
address that is given, and the cluster follows when the agent starts. A host joins anew if it has been removed, if its credentials are
damaged or have expired, or if it has missed a replacement of the authority.

With --config, it also brings this host's configuration up to date with that file: its tunnel_ports, max_tunnels, encrypt_payload,
single_user, dscp, [in_place] and [[coordinators]]. A key that you have edited on this host keeps its value until that file changes it,
also if the host joins anew. It then takes from the leader [[coordinators]], and each key that has changed there since it last joined.
That never turns encrypt_payload off.`,
		Example: "  shufflefair join --coordinators c1.example.com:7400 --ca ca.pem --token-file join.token --address 10.0.1.17",
		Args:    cobra.NoArgs,
	}
	hostname, _ := os.Hostname() // If the name is unknown, the flag is needed.
	j := &joiner{cmd: cmd}
	flags := cmd.Flags()
	flags.StringVar(&j.dir, "dir", config.DefaultDir, "the `directory` for this host's credentials and configuration")
	flags.StringVar(&j.wanted.Name, "name", hostname, "this host's `name`; by default, the machine's")
	flags.Lookup("name").DefValue = "" // The reference is generated from the help, and must be the same on every machine.
	flags.StringVar(&j.wanted.Address, "address", "", "where other agents reach this host, as `HOST[:PORT]`")
	flags.Var(&j.wanted.Capacity, "capacity", "the payload that this host can send, and receive, such as 25Gbps; by default, what the link with that address can carry")
	fromEnvironment(flags, "capacity")
	flags.StringVar(&j.rack, "rack", "", "the `name` of this host's rack; once it has joined, only 'host set' changes that")
	fromEnvironment(flags, "rack")
	flags.StringVar(&j.rackLabel, "rack-label", "", "in Kubernetes, take the rack from the label with this `key`, of the node that --name names")
	cmd.MarkFlagsMutuallyExclusive("rack", "rack-label")
	_ = cmd.MarkFlagRequired("address") // The call fails only for an unknown flag.
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		j.wanted.Address = withPort(j.wanted.Address, defaultAgentPort, 0)
		outcome, err := j.run(ctx, c)
		if err == nil {
			err = j.followClusterFile()
		}
		if err != nil {
			return nil, nil, err
		}
		node, err := config.LoadAgent(config.Overrides{File: j.file()})
		if err != nil {
			return nil, nil, err
		}
		self := node.Self
		return &apiv1.Host{Id: uint32(self.Number), Name: self.Name, Address: self.Address, CapacityMbps: self.Capacity.Mbps()}, func(w io.Writer) {
			fmt.Fprintf(w, "%s %s. Start it with: shufflefair agent --config %s\n", self.Name, outcome, shellWord(j.file()))
		}, nil
	})
}

type joiner struct {
	cmd       *cobra.Command
	dir, rack string
	rackLabel string
	wanted    config.Host

	hasJustJoined bool
}

func (j *joiner) file() string { return filepath.Join(j.dir, config.FileName) }

func (j *joiner) readRackLabel(ctx context.Context) error {
	if j.rackLabel == "" {
		return nil
	}
	api, err := kube.InCluster()
	if err != nil {
		return badInput(err)
	}
	labels, err := api.NodeLabels(ctx, j.wanted.Name)
	j.rack = labels[j.rackLabel]
	if err == nil && j.rack == "" {
		fmt.Fprintf(j.cmd.ErrOrStderr(), "The node has no label %s, so this host joins with no rack.\n", j.rackLabel)
	}
	return err
}

// run joins or moves the host, and returns the words that say what has happened, such as "has joined".
func (j *joiner) run(ctx context.Context, c *client.Client) (outcome string, err error) {
	if _, err := os.Stat(filepath.Join(j.dir, trust.NodeFile)); err != nil {
		return j.join(ctx, c)
	}
	if _, err := trust.LoadNode(j.dir); err != nil && !errors.Is(err, fs.ErrPermission) {
		fmt.Fprintf(j.cmd.ErrOrStderr(), "This host joins anew, as its credentials are of no use (%v).\n", err)
		return j.join(ctx, c)
	}
	node, err := config.LoadAgent(config.Overrides{File: j.file()})
	if err != nil {
		return "", err
	}
	if j.wasRemoved(ctx, node) || j.missedNewAuthority(ctx, node) {
		fmt.Fprintf(j.cmd.ErrOrStderr(), "The cluster no longer knows %s, so it joins anew.\n", node.Self.Name)
		return j.join(ctx, c)
	}
	was := node.Self
	if j.cmd.Flags().Changed("name") && j.wanted.Name != was.Name {
		return "", badInputf("%s belongs to host %s, and a host cannot be renamed: remove that one with 'shufflefair host remove' first", j.dir, was.Name)
	}
	if j.wanted.Capacity != 0 && j.wanted.Capacity != was.Capacity {
		fmt.Fprintf(j.cmd.ErrOrStderr(), "--capacity counts only when a host joins. To change it, use 'shufflefair host set %s'.\n", was.Name)
	}
	if j.wanted.Address == was.Address {
		return "had joined already", nil
	}
	cluster, err := config.Read(j.file())
	if err != nil {
		return "", err
	}
	self := &cluster.Hosts[slices.IndexFunc(cluster.Hosts, func(h config.Host) bool { return h.Name == was.Name })]
	self.Address = j.wanted.Address
	return fmt.Sprintf("has moved from %s to %s", was.Address, self.Address), saveConfig(j.file(), cluster)
}

// wasRemoved reports whether a leader refuses the node's certificate. A restored cluster may be at none of the node's addresses.
func (j *joiner) wasRemoved(ctx context.Context, node *config.Node[config.Host]) bool {
	given, _ := j.cmd.Flags().GetStringSlice("coordinators") // The call fails only for an unknown flag.
	all := func() []string {
		return slices.Compact(slices.Sorted(slices.Values(append(given, node.APIAddresses()...))))
	}
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	return connect.CodeOf(node.Trust.Renew(ctx, false, renewer(all, node.Trust))) == connect.CodeUnauthenticated
}

// missedNewAuthority reports whether a coordinator that --ca vouches for is signed by an authority that the node lacks.
func (j *joiner) missedNewAuthority(ctx context.Context, node *config.Node[config.Host]) bool {
	given, err := textfile.Read(j.cmd.Flag("ca").Value.String())
	if err != nil || bytes.Equal(given, node.Trust.Roots()) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	for _, c := range node.Coordinators {
		if shown, err := trust.Probe(ctx, c.Agents, given); err == nil && shown.Identity.Cluster == node.Name {
			return !slices.Contains(node.Trust.Describe().Trusts, shown.SignedBy)
		}
	}
	return false
}

// join enrols the host. A former host's credentials and state are replaced, but only once the cluster has admitted the new one.
func (j *joiner) join(ctx context.Context, c *client.Client) (outcome string, err error) {
	// An unwritable directory must be found before the cluster has given out the name.
	if err := errors.Join(os.MkdirAll(j.dir, 0o755), unix.Access(j.dir, unix.W_OK)); err != nil {
		return "", badInputf("cannot write to %s: %w", j.dir, err)
	}
	former, noFormer := config.Load(j.file())
	if noFormer == nil {
		if running, err := sock.DialLocal(former.Paths.Socket); err == nil {
			running.Close()
			return "", fmt.Errorf("an agent runs from %s, and would write the former host's state back: stop it, and join again", j.dir)
		}
	} else if !errors.Is(noFormer, fs.ErrNotExist) {
		return "", badInputf("%w; mend that file, or delete it to start from the cluster's configuration", noFormer)
	}
	outcome = "has joined"
	capacity := j.wanted.Capacity
	if capacity == 0 {
		if capacity, err = config.LinkCapacity(ctx, j.wanted.Address); err != nil {
			return "", badInputf("cannot find this host's capacity, as %w: pass --capacity", err)
		}
		outcome += fmt.Sprintf(", with its link's capacity of %v", capacity)
	}
	applicant, err := trust.SavedApplicant(j.dir)
	if err != nil {
		return "", err
	}
	if err := j.readRackLabel(ctx); err != nil {
		return "", err
	}
	request := &apiv1.JoinRequest{Name: j.wanted.Name, Address: j.wanted.Address, CapacityMbps: capacity.Mbps(), Key: applicant.Key(), Rack: j.rack}
	answer, err := enrolment(c).Join(ctx, request)
	if err != nil {
		return "", err
	}
	if noFormer == nil {
		if err := agent.Forget(former.Paths.Data); err != nil {
			return "", err
		}
	}
	// The certificate goes first and comes last, so that a crash leaves a host that joins again, and never a mixture.
	// Its file stays, to pass on its owner.
	if err := os.Truncate(filepath.Join(j.dir, trust.NodeFile), 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if err := j.takeConfiguration(answer.Configuration); err != nil {
		return "", err
	}
	if err := applicant.Credentials(issuanceOf(answer.Grant)).Save(j.dir); err != nil {
		return "", err
	}
	// The cluster will not certify this name twice, so the files must outlast a power loss.
	if err := durable.SyncFileSystem(j.dir); err != nil {
		return "", err
	}
	j.hasJustJoined = true
	return outcome, os.Remove(filepath.Join(j.dir, trust.ApplicantFile))
}

func issuanceOf(g *apiv1.Grant) trust.Issuance {
	return trust.Issuance{Roots: g.GetRoots(), Certificate: g.GetCertificate()}
}
