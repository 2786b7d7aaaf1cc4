package cli

import (
	"errors"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/httpapi"
	"github.com/shufflefair/shufflefair/internal/agent/inplace"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/ops/metrics"
	"github.com/shufflefair/shufflefair/internal/sys/priority"
	"github.com/shufflefair/shufflefair/internal/sys/stalls"
)

func init() { register("", newAgentCommand) }

func newAgentCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "agent",
		GroupID: groupOperate,
		Short:   "Run this host's agent, which carries and schedules its flows",
		Long: `Run this host's agent. Jobs on the host stream through its socket, and it grants every byte on the host's two ports.

It stores no payload. If it is stopped and started again within a minute, flows resume at the byte where they were.
Without a coordinator it goes on at the floor.`,
		Args: cobra.NoArgs,
	}
	daemon := daemonFlags(cmd, trust.Agent)
	var options agent.Options
	var recordDir string
	cmd.Flags().IntVar(&options.WarmLinks, "warm-links", agent.DefaultWarmLinks, "keep links to this many hosts open before flows need them; -1 for none")
	cmd.Flags().StringVar(&recordDir, "record", "", "record what the gates grant in this `directory`, for the audit")
	// This keeps the ports full while jobs use every core. It is off because it takes a privilege, and because the budgets of
	// several agents on one machine add up. The files in deploy/ turn it on, and so should any host that runs one agent.
	// See journal/decisions/a-core-for-the-agent.md.
	realTime := cmd.Flags().Bool("real-time", false, "go ahead of other programs while all cores are busy, for up to half of them; needs CAP_SYS_NICE or RLIMIT_RTPRIO")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		options.Logger, err = daemon.logger(cmd)
		if err != nil {
			return err
		}
		defer daemon.flushLog()
		node, err := config.LoadAgent(daemon.Overrides)
		if err != nil {
			return badInput(err)
		}
		if err := agent.CheckAlone(node); err != nil {
			return err
		}
		port, err := httpapi.OpenPort(node)
		if err != nil {
			return err
		}
		defer port.Close()
		runtime.GOMAXPROCS(threadsFor(node.Self, false))
		stalls.SpaceCollections()
		go stalls.GrowDescriptors()
		if *realTime { // Flows wait for an agent that restarts, so its start needs a core too.
			if err := priority.RealTime(cmd.Context(), threadsFor(node.Self, true)); err != nil {
				options.Logger.Warn("the agent must wait its turn for a core, which slows flows on a busy host", "error", err)
			}
		} else if priority.IsUnchosen() {
			_ = priority.Favour() // It takes a privilege. Without that, doctor advises --real-time.
		}
		if recordDir != "" {
			gate, openErr := record.OpenGate(recordDir, node.Self.Number)
			if openErr != nil {
				return badInput(openErr)
			}
			defer func() { err = errors.Join(err, gate.Close()) }()
			options.Trace = gate
		}
		inPlace := inplace.OpenInBackground(node, options.Logger)
		defer inPlace.Close()
		options.InPlace = inPlace
		a, err := agent.Start(node, options)
		if err != nil {
			return err
		}
		tunnels, err := port.Start(a, inPlace, node, options.Logger)
		if err != nil {
			return errors.Join(err, a.Close())
		}
		server, err := metrics.ServeAgent(a, tunnels.Tunnels, node)
		if err != nil {
			return errors.Join(err, tunnels.Close(), a.Close())
		}
		defer server.Close()
		if profiles, err := metrics.ServeProfiles(node.Paths.Data); err != nil {
			options.Logger.Warn("cannot serve profiles", "error", err)
		} else {
			defer profiles.Close()
		}
		go priority.SaveThreads(cmd.Context(), threadsFor(node.Self, true)) // Limits have been set by the full number.
		options.Logger.Info("agent started", "host", a.Name(), "address", node.Self.Listen, "socket", node.Paths.Socket)
		coordinators := func() []string { return node.Current().APIAddresses() }
		node.Trust.KeepRenewed(cmd.Context(), renewer(coordinators, node.Trust)) // until interrupted
		return errors.Join(tunnels.Close(), a.Close())
	}
	return cmd
}

// threadsFor returns 0 if the operator has set GOMAXPROCS.
func threadsFor(h config.Host, realTime bool) int {
	if os.Getenv("GOMAXPROCS") != "" {
		return 0
	}
	return min(agent.Threads(coflow.Rate(h.Capacity), realTime), runtime.GOMAXPROCS(0))
}
