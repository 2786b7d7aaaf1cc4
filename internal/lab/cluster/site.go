package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/sys/loopback"
)

// Each node of a Site has an address of its own, so all use the same ports.
const (
	APIPort = 17400 + iota
	RaftPort
	AgentsPort
	PeersPort
	MetricsPort
)

// A Site is a cluster that a test runs as an operator would: it knows only Binary's commands and the files that the manual
// names, and starts each node when it is told to. Its coordinators are c0, c1 and so on, and its hosts h0, h1 and so on.
// It ends with the test. If that fails, every node's log is kept.
type Site struct {
	// Dir holds the cluster's directory, each node's log as NAME.log, and whatever else the test puts there.
	Dir string

	t         Test
	addresses *loopback.Block

	mu      sync.Mutex
	daemons map[string]*Daemon
}

// NewSite runs `shufflefair init`, with the flags besides those that list the nodes. It starts nothing.
func NewSite(t Test, members, hosts int, flags ...string) *Site {
	t.Helper()
	s := &Site{t: t, daemons: map[string]*Daemon{}}
	var err error
	s.addresses, err = loopback.Reserve()
	check(t, err)
	s.Dir, err = os.MkdirTemp("", "sf") // short, for the sockets' sake
	check(t, err)
	t.Cleanup(s.close)
	arguments := append([]string{"init", s.Path()}, flags...)
	if !tunnel.MayFilter() {
		arguments = append(arguments, "--single-user")
	}
	for _, name := range MemberNames(members) {
		arguments = append(arguments, "--coordinator", name+"="+s.Address(name, APIPort))
	}
	for h := range hosts {
		arguments = append(arguments, "--host", HostName(h)+"="+s.Address(HostName(h), PeersPort))
	}
	s.Do(arguments...)
	return s
}

func (s *Site) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	logs := map[string]string{}
	for name, d := range s.daemons {
		d.Kill()
		logs[name] = d.LogFile
	}
	KeepLogs(s.t, logs)
	check(s.t, errors.Join(os.RemoveAll(s.Dir), s.addresses.Close()))
}

// MemberNames lists the names of so many coordinators.
func MemberNames(count int) (names []string) {
	for m := range count {
		names = append(names, MemberName(m))
	}
	return names
}

func isHost(node string) bool { return strings.HasPrefix(node, "h") }

// Path returns a path in the directory that `init` wrote.
func (s *Site) Path(parts ...string) string {
	return filepath.Join(s.Dir, "cluster", filepath.Join(parts...))
}

// Home is a node's directory.
func (s *Site) Home(node string) string {
	if isHost(node) {
		return s.Path("hosts", node)
	}
	return s.Path("coordinators", node)
}

// ConfigFile is a node's configuration.
func (s *Site) ConfigFile(node string) string { return filepath.Join(s.Home(node), "shufflefair.toml") }

// Disk is a node's data directory.
func (s *Site) Disk(node string) string { return filepath.Join(s.Home(node), "data") }

// Socket is where jobs reach a host's agent.
func (s *Site) Socket(host string) string { return filepath.Join(s.Home(host), "agent.sock") }

// IP is the address of a node's machine. The node need not be one that `init` listed.
func (s *Site) IP(node string) string {
	number, err := strconv.Atoi(node[1:])
	check(s.t, err)
	if isHost(node) {
		number += firstHostAddress
	}
	return s.addresses.Addr(number).String()
}

// Address is IP with a port.
func (s *Site) Address(node string, port int) string { return s.IP(node) + ":" + strconv.Itoa(port) }

// Command returns a command of the administrator's.
func (s *Site) Command(arguments ...string) *exec.Cmd {
	cmd := exec.Command(Binary(), arguments...)
	cmd.Env = []string{"SHUFFLEFAIR_CONFIG=" + s.Path("shufflefair.toml"), "SHUFFLEFAIR_TOKEN_FILE=" + s.Path("admin.token")}
	return cmd
}

// Try runs a command as the administrator, and returns all that it printed.
func (s *Site) Try(arguments ...string) (string, error) {
	out, err := s.Command(arguments...).CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

// Do is Try, but ends the test if the command fails.
func (s *Site) Do(arguments ...string) string {
	s.t.Helper()
	out, err := s.Try(arguments...)
	if err != nil {
		s.t.Fatal(fmt.Sprintf("shufflefair %.1000s: %v\n%s", strings.Join(arguments, " "), err, out))
	}
	return out
}

// Usage runs that command. It leaves out the remark that the figures are lower bounds, which any crash brings, and keeps all others.
func (s *Site) Usage(arguments ...string) string {
	s.t.Helper()
	return lowerBounds.ReplaceAllString(s.Do(append([]string{"usage"}, arguments...)...), "")
}

var lowerBounds = regexp.MustCompile(`(?m)^These figures are lower bounds: .*\n`)

// Node returns a node's daemon, whether or not it runs.
func (s *Site) Node(name string) *Daemon {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.daemons[name] == nil {
		s.daemons[name] = &Daemon{Name: name, LogFile: filepath.Join(s.Dir, name+".log")}
	}
	return s.daemons[name]
}

// NodeCommand returns the command that runs a node.
func (s *Site) NodeCommand(node string, flags ...string) *exec.Cmd {
	role := "coordinator"
	if isHost(node) {
		role = "agent"
	}
	cmd := exec.Command(Binary(), append([]string{role, "--config", s.ConfigFile(node)}, flags...)...)
	cmd.SysProcAttr = new(syscall.SysProcAttr)
	return cmd
}

// Start starts a node, and does not wait until it listens.
func (s *Site) Start(node string, flags ...string) {
	s.t.Helper()
	check(s.t, s.Node(node).Start(s.NodeCommand(node, flags...)))
}

// End sends all the nodes a signal that ends them, and then waits until they are down.
func (s *Site) End(signal syscall.Signal, nodes ...string) {
	for _, node := range nodes {
		s.Node(node).dismiss(signal)
	}
	for _, node := range nodes {
		s.Node(node).Wait()
	}
}

// Read returns a file's content.
func (s *Site) Read(path string) []byte {
	s.t.Helper()
	content, err := os.ReadFile(path)
	check(s.t, err)
	return content
}

// DescribeNewcomers is step 1 of the runbook's "Replacing a member". It writes c0's configuration, with them, to file.
func (s *Site) DescribeNewcomers(file string, members ...string) {
	text := s.Read(s.ConfigFile("c0"))
	for _, name := range members {
		text = fmt.Appendf(text, "\n[[coordinators]]\nname = %q\napi = %q\nraft = %q\nagents = %q\n",
			name, s.Address(name, APIPort), s.Address(name, RaftPort), s.Address(name, AgentsPort))
	}
	check(s.t, os.WriteFile(file, text, 0o600))
	for _, name := range members {
		s.Do("certs", "issue", name, s.Home(name), "--config", file, "--credentials", s.Home("c0"))
	}
}

// AddMember repeats `member add` until the cluster takes it.
func (s *Site) AddMember(name string) {
	s.t.Helper()
	var out string
	var err error
	if !Eventually(20*time.Second, func() bool { out, err = s.Try("member", "add", name, s.Address(name, RaftPort)); return err == nil }) {
		s.t.Fatal(fmt.Sprintf("adding %s: %v\n%s", name, err, out))
	}
}

// AwaitHealth waits until so many members show no problem and exactly one leads, and returns that one.
func (s *Site) AwaitHealth(members int) (leader string) {
	s.t.Helper()
	var out []byte
	var complaint strings.Builder
	healthy := Eventually(30*time.Second, func() bool {
		var list struct {
			Members []struct{ Name, Role, Problem string }
		}
		cmd := s.Command("member", "list", "--json", "--timeout", "3s")
		complaint.Reset()
		cmd.Stderr = &complaint
		out, _ = cmd.Output()
		_ = json.Unmarshal(out, &list) // A failure lists nobody.
		var well, leaders int
		for _, m := range list.Members {
			if m.Problem == "" {
				well++
			}
			if m.Role == "leader" {
				leader = m.Name
				leaders++
			}
		}
		return well == members && leaders == 1
	})
	if !healthy {
		s.t.Fatal(fmt.Sprintf("the coordinators did not become healthy:\n%s%s", out, &complaint))
	}
	return leader
}

// ClientConfig is for a client of a tenant, or of "admin", that calls the named members.
func (s *Site) ClientConfig(who string, members ...string) client.Config {
	token := s.Path("tenants", who+".token")
	if who == "admin" {
		token = s.Path("admin.token")
	}
	config := client.Config{CA: s.Read(s.Path("ca.pem")), Token: strings.TrimSpace(string(s.Read(token)))}
	for _, name := range members {
		config.Coordinators = append(config.Coordinators, s.Address(name, APIPort))
	}
	return config
}

// Connect returns a client that is closed when the test ends.
func (s *Site) Connect(config client.Config) *client.Client {
	c, err := client.New(config)
	check(s.t, err)
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

// Transfer moves a text from h0 to h1, as flow 0 of a ticket's coflow.
func (s *Site) Transfer(ctx context.Context, c *client.Client, ticket, text string) error {
	from := c.OnHost(s.Socket("h0"))
	defer from.Close()
	to := c.OnHost(s.Socket("h1"))
	defer to.Close()
	w, err := from.Send(ctx, ticket, client.Flow{}, "h1")
	if err != nil {
		return err
	}
	r, err := to.Receive(ctx, ticket, client.Flow{})
	if err != nil {
		return err
	}
	sent := make(chan error, 1)
	go func() {
		_, err := io.WriteString(w, text)
		sent <- errors.Join(err, w.Close())
	}()
	got, err := io.ReadAll(r)
	if err == nil && string(got) != text {
		err = fmt.Errorf("the receiver read %q to a clean end, and %q was sent", got, text)
	}
	return errors.Join(err, <-sent, r.Close())
}

// Eventually reports whether a condition comes to hold within a limit.
func Eventually(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
