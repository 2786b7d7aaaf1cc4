package cli

import (
	"context"
	"errors"
	"net"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/ops/metrics"
	"github.com/shufflefair/shufflefair/internal/sys/priority"
	"github.com/shufflefair/shufflefair/internal/sys/stalls"
)

func init() { register("", newCoordinatorCommand) }

func newCoordinatorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "coordinator",
		GroupID: groupOperate,
		Short:   "Run one of the cluster's 1, 3 or 5 coordinators",
		Long: `Run one coordinator until it is interrupted. Its certificate says which member of the configuration it is.

The coordinators keep the registry of coflows on a replicated log, serve the API, and send the agents their leases.
The first leader of a new cluster takes the settings, tenants and hosts from the configuration file; after that they
are changed live.`,
		Example: "  shufflefair coordinator --config cluster/coordinators/c1/shufflefair.toml",
		Args:    cobra.NoArgs,
	}
	options := coordinator.Options{OwnsProcess: true}
	daemon := daemonFlags(cmd, trust.Coordinator)
	// This ends the wait of a member that too few others can vouch for; the time saved was not measured. It is off because an
	// old or wiped disk may then lose acknowledged registrations. Turn it on for one start, when no leader can be elected and
	// the disk is known to be current. See journal/decisions/forgetful-members.md.
	cmd.Flags().BoolVar(&options.TrustDisk, "trust-disk", false, "vote at once, on your word that the data directory is neither wiped nor an old copy")
	first := cmd.Flags().String("first-credentials", "", "if --credentials has no node.pem, copy this `file` there, with the ca.pem and authority.pem beside it")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		options.Logger, err = daemon.logger(cmd)
		if err != nil {
			return err
		}
		defer daemon.flushLog()
		if err := takeFirstCredentials(*first, daemon.Paths.Credentials); err != nil {
			return badInput(err)
		}
		node, err := config.LoadCoordinator(daemon.Overrides)
		if err != nil {
			return badInput(err)
		}
		_ = priority.WakeFirst() // It only helps, on a machine whose cores are busy.
		go stalls.GrowDescriptors()
		measures := metrics.NewCoordinator(&options)
		c, err := coordinator.Start(node, options)
		if err != nil {
			return err
		}
		server, err := measures.Serve(c, node)
		if err != nil {
			return errors.Join(err, c.Close())
		}
		defer server.Close()
		go func() {
			address, _, _ := net.SplitHostPort(node.Self.API) // The member may have moved with its disk.
			if err := node.Trust.CoverAddress(address); err != nil {
				options.Logger.Warn("the certificate lacks this address, so curl and browsers refuse it; use `certs issue`", "address", address, "error", err)
			}
			node.Trust.KeepRenewed(cmd.Context(), nil)
		}()
		select {
		case <-cmd.Context().Done():
			c.Resign(context.WithoutCancel(cmd.Context()))
			c.Leave(context.WithoutCancel(cmd.Context()))
		case <-c.Done():
		}
		return c.Close()
	}
	return cmd
}
