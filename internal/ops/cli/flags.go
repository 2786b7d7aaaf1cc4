package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/textfile"
)

// The keys of annotations.
const (
	environmentKey = "environment" // on a flag, the variable that sets it
	streamsKey     = "streams"     // on a command that can do without coordinators
)

// fromEnvironment lets each named flag, such as token-file, also be set by a variable, such as SHUFFLEFAIR_TOKEN_FILE.
func fromEnvironment(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		variable := "SHUFFLEFAIR_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
		flag := flags.Lookup(name)
		flag.Usage += " [$" + variable + "]"
		flag.Annotations = map[string][]string{environmentKey: {variable}}
	}
}

func applyEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		for _, variable := range flag.Annotations[environmentKey] {
			if value := os.Getenv(variable); value != "" && !flag.Changed {
				if bad := flags.Set(flag.Name, value); bad != nil {
					err = errors.Join(err, fmt.Errorf("%s: %w", variable, bad))
				}
			}
		}
	})
	return err
}

// A connection says how a command reaches a cluster. No flag takes a token, which would show in the process list.
type connection struct {
	client.Config
	cluster *config.Cluster // if a file was given

	configFile, caFile, tokenFile string
	streams                       bool // the command may need no more than an agent
}

// connectionFlags gives cmd the flags of a command that calls a cluster.
func connectionFlags(cmd *cobra.Command) *connection {
	c := &connection{streams: cmd.Annotations[streamsKey] != ""}
	flags := cmd.Flags()
	flags.StringVar(&c.configFile, "config", "", "the cluster's configuration `file`, which gives defaults for --coordinators, --ca and --agent")
	flags.StringSliceVar(&c.Coordinators, "coordinators", nil, "the coordinators' API `addresses`, separated by commas")
	flags.StringVar(&c.caFile, "ca", "", "the `file` with the cluster's CA certificate")
	flags.StringVar(&c.tokenFile, "token-file", "", "the `file` with your token; or put the token itself in $SHUFFLEFAIR_TOKEN")
	flags.StringVar(&c.Agent, "agent", "", "the local agent's `socket`")
	fromEnvironment(flags, "config", "coordinators", "ca", "token-file", "agent")
	return c
}

// resolve fills the exported fields from the flags, the environment and the files that they name.
func (c *connection) resolve() (err error) {
	if _, err := os.Stat(config.DefaultFile); err == nil && c.configFile == "" && len(c.Coordinators) == 0 {
		c.configFile = config.DefaultFile // this machine is one of the cluster's
	}
	if c.configFile != "" {
		cluster, err := config.Load(c.configFile)
		if err != nil {
			return badInput(err)
		}
		c.cluster = cluster
		if len(c.Coordinators) == 0 {
			c.Coordinators = cluster.APIAddresses()
		}
		if c.caFile == "" {
			c.caFile = filepath.Join(cluster.Paths.Credentials, trust.RootsFile)
		}
		if c.Agent == "" {
			c.Agent = cluster.Paths.Socket
		}
	}
	if c.streams && len(c.Coordinators) == 0 {
		c.Agent = cmp.Or(c.Agent, filepath.Join(config.DefaultDir, config.Default("").Paths.Socket))
		return nil
	}
	if len(c.Coordinators) == 0 || c.caFile == "" {
		return badInputf("no cluster to call: pass --config, or both --coordinators and --ca")
	}
	c.CA, err = textfile.Read(c.caFile)
	if err != nil {
		return badInputf("reading the CA certificate: %w", err)
	}
	c.CurrentCA = c.currentCA
	c.Token = os.Getenv("SHUFFLEFAIR_TOKEN")
	if c.tokenFile != "" {
		c.CurrentToken, err = client.TokenFile(c.tokenFile)
		if err != nil {
			return badInputf("reading the token: %w", err)
		}
		c.Token = c.CurrentToken()
	}
	return nil
}

// currentCA lets a long command outlive a replacement of the authority. While the file is unusable, its first text serves.
func (c *connection) currentCA() []byte {
	text, _ := textfile.Read(c.caFile)
	if _, err := trust.ClientTLS(text); err != nil {
		return c.CA
	}
	return text
}

// client connects to the cluster. The caller closes it.
func (c *connection) client() (*client.Client, error) {
	if err := c.resolve(); err != nil {
		return nil, err
	}
	connected, err := client.New(c.Config)
	return connected, badInput(err)
}

// daemonOptions are the flags that the coordinator and the agent share.
type daemonOptions struct {
	log *logQueue
	config.Overrides
	logLevel, logFormat string
}

// daemonFlags gives cmd the flags that override the configuration file for one node of that role.
func daemonFlags(cmd *cobra.Command, role trust.Role) *daemonOptions {
	d := &daemonOptions{}
	flags := cmd.Flags()
	text := func(value *string, name, preset, usage string) {
		flags.StringVar(value, name, preset, usage)
		fromEnvironment(flags, name)
	}
	text(&d.File, "config", config.DefaultFile, "the cluster's configuration `file`")
	text(&d.Paths.Credentials, "credentials", "", "the `directory` with this node's certificate, which says who it is")
	text(&d.Paths.Data, "data-dir", "", "the `directory` for this node's state")
	text(&d.Metrics, "listen-metrics", "", "serve metrics and health, with no credentials, at this `address`")
	text(&d.logLevel, "log-level", "info", "debug, info, warn or error")
	text(&d.logFormat, "log-format", "text", "text or json")
	// This lets another machine fetch metrics and health. It is off because anyone who reaches the port can then read them,
	// tenants' names included. Turn it on behind a firewall, or for a kubelet's probes. No gain was measured, and no journal
	// entry covers it.
	flags.BoolVar(&d.Exposed, "insecure-listen", false, "let listeners that ask for no credentials bind beyond loopback")
	fromEnvironment(flags, "insecure-listen")
	if role == trust.Agent {
		text(&d.Paths.Socket, "socket", "", "the `path` at which jobs on this host reach the agent")
		text(&d.Listen, "listen", "", "the `address` to bind for other agents")
		text(&d.Capacity, "capacity", "", "the `rate` of each port until the coordinators say otherwise, such as 25Gbps")
	} else {
		text(&d.ListenAPI, "listen-api", "", "the `address` to bind for clients")
		text(&d.ListenRaft, "listen-raft", "", "the `address` to bind for other coordinators")
		text(&d.ListenAgents, "listen-agents", "", "the `address` to bind for agents")
	}
	return d
}

// logger builds the daemon's log on stderr, and makes it the process's default.
func (d *daemonOptions) logger(cmd *cobra.Command) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(d.logLevel)) != nil {
		return nil, badInputf("unknown log level %q: use debug, info, warn or error", d.logLevel)
	}
	options := &slog.HandlerOptions{Level: level}
	var newHandler func(io.Writer) slog.Handler
	switch d.logFormat {
	case "text":
		newHandler = func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, options) }
	case "json":
		newHandler = func(w io.Writer) slog.Handler { return slog.NewJSONHandler(w, options) }
	default:
		return nil, badInputf("unknown log format %q: use text or json", d.logFormat)
	}
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Otherwise a log whose reader has gone would kill the daemon.
	d.log = &logQueue{to: cmd.ErrOrStderr(), dropped: func(lines int) []byte {
		var line bytes.Buffer
		slog.New(newHandler(&line)).Error("dropped lines of this log, because nothing was reading it", "lines", lines)
		return line.Bytes()
	}}
	slog.SetDefault(slog.New(newHandler(d.log)))
	return slog.Default(), nil
}

// flushLog gives a slow log time to take the last lines.
func (d *daemonOptions) flushLog() { d.log.wait(time.Second) }
