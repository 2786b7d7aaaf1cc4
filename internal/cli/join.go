package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/trust"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() { register("", newJoinCommand) }

func newJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "join",
		GroupID: groupOperate,
		Short:   "Add this host to a running cluster, with a token from 'token invite'",
		Long: `Join draws a key, has the cluster certify it, and writes all that 'shufflefair agent' needs. The key never leaves this host.
If the host has joined already it changes nothing, so it is safe to run before every start.`,
		Example: "  shufflefair join --coordinators c1.example.com:7400 --ca ca.pem --token-file join.token --address 10.0.1.17 --capacity 25Gbps",
		Args:    cobra.NoArgs,
	}
	hostname, _ := os.Hostname() // if it is unknown, the flag is needed
	var capacity config.Rate
	flags := cmd.Flags()
	dir := flags.String("dir", config.DefaultDir, "the `directory` for this host's credentials and configuration")
	name := flags.String("name", hostname, "this host's `name`")
	address := flags.String("address", "", "where other agents reach this host, as `HOST[:PORT]`")
	flags.Var(&capacity, "capacity", "the payload that this host can send, and receive, such as 25Gbps")
	fromEnvironment(flags, "capacity")
	_, _ = cmd.MarkFlagRequired("address"), cmd.MarkFlagRequired("capacity") // they fail only for an unknown flag
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, _ []string) (proto.Message, func(io.Writer), error) {
		file, outcome := filepath.Join(*dir, config.FileName), "had joined already"
		if _, err := os.Stat(filepath.Join(*dir, trust.NodeFile)); err != nil {
			request := &apiv1.JoinRequest{Name: *name, Address: withPort(*address, defaultAgentPort, 0), CapacityMbps: capacity.Mbps()}
			if err := join(ctx, c, request, *dir); err != nil {
				return nil, nil, err
			}
			outcome = "has joined"
		}
		node, err := config.LoadAgent(config.Overrides{File: file})
		if err != nil {
			return nil, nil, err
		}
		self := node.Self
		return &apiv1.Host{Id: uint32(self.Number), Name: self.Name, Address: self.Address, CapacityMbps: self.Capacity.Mbps()}, func(w io.Writer) {
			fmt.Fprintf(w, "%s %s. Start it with: shufflefair agent --config %s\n", self.Name, outcome, file)
		}, nil
	})
}

func join(ctx context.Context, c *client.Client, request *apiv1.JoinRequest, dir string) error {
	// Learn that the directory cannot be written before the name is taken, not after.
	file := filepath.Join(dir, config.FileName)
	if err := errors.Join(os.MkdirAll(dir, 0o755), unix.Access(dir, unix.W_OK)); err != nil {
		return badInputf("cannot write to %s: %w", dir, err)
	}
	applicant := trust.NewApplicant()
	request.Key = applicant.Key()
	answer, err := enrolment(c).Join(ctx, request)
	if err != nil {
		return err
	}
	if err := os.WriteFile(file, []byte(answer.Configuration), 0o644); err != nil {
		return err
	}
	if err := applicant.Credentials(grantOf(answer.Grant)).Write(dir); err != nil {
		return err
	}
	// The cluster will not certify this name twice, so the files must outlast a power loss.
	written, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer written.Close()
	return unix.Syncfs(int(written.Fd()))
}

func grantOf(g *apiv1.Grant) trust.Grant {
	return trust.Grant{Roots: g.GetRoots(), Certificate: g.GetCertificate()}
}
