//go:build linux

package members

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Each node has a loopback address of its own, so all use the same ports.
const (
	apiPort = 17400 + iota
	raftPort
	agentsPort
	peersPort
)

var binary = os.Getenv("SHUFFLEFAIR_BINARY")

func TestMain(m *testing.M) {
	flag.Parse()
	if binary != "" || testing.Short() {
		os.Exit(m.Run())
	}
	dir, err := os.MkdirTemp("", "members")
	if err != nil {
		panic(err)
	}
	binary = filepath.Join(dir, "shufflefair")
	if out, err := exec.Command("go", "build", "-o", binary, "../../cmd/shufflefair").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, out))
	}
	os.Setenv("SHUFFLEFAIR_BINARY", binary) // for a known bug's test, which runs in a process of its own
	code := m.Run()
	_ = os.RemoveAll(dir)
	os.Exit(code)
}

// A site is a cluster's files and processes. Its coordinators are c0, c1 and so on, and its hosts h0, h1 and so on.
type site struct {
	*testing.T
	dir, subnet string
	members     []string
	running     map[string]*exec.Cmd

	mu      sync.Mutex
	clients []*client.Client
}

// newSite writes the files, and starts nothing. The tenants are ads and search, unless others are named.
func newSite(t *testing.T, members, hosts int, tenants ...string) *site {
	testenv.Long(t)
	dir, err := os.MkdirTemp("", "sf") // short, for the sockets' sake
	if err != nil {
		t.Fatal(err)
	}
	s := &site{T: t, dir: dir, subnet: reserveSubnet(t), running: map[string]*exec.Cmd{}}
	t.Cleanup(s.close)
	if len(tenants) == 0 {
		tenants = []string{"ads", "search"}
	}
	describe := []string{"init", s.path(), "--capacity", "1Gbps", "--tenant", strings.Join(tenants, ",")}
	for i := range members {
		name := fmt.Sprint("c", i)
		s.members = append(s.members, name)
		describe = append(describe, "--coordinator", name+"="+s.address(name, apiPort))
	}
	for i := range hosts {
		name := fmt.Sprint("h", i)
		describe = append(describe, "--host", name+"="+s.address(name, peersPort))
	}
	s.run(describe...)
	return s
}

// reserveSubnet returns a block of loopback addresses that no other site on this machine uses until the test ends.
func reserveSubnet(t *testing.T) string {
	for {
		subnet := fmt.Sprintf("127.%d.%d", 200+rand.N(50), rand.N(256))
		claim, err := net.Listen("tcp", fmt.Sprintf("%s.254:%d", subnet, apiPort))
		if err == nil {
			t.Cleanup(func() { _ = claim.Close() })
			return subnet
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatal(err)
		}
	}
}

func (s *site) close() {
	for name := range s.running {
		s.kill(name)
	}
	if logs, _ := filepath.Glob(filepath.Join(s.dir, "*.log")); s.Failed() && os.Getenv("SHOW_LOGS") != "" {
		for _, log := range logs {
			s.Logf("%s:\n%s", filepath.Base(log), s.read(log))
		}
	}
	s.must(os.RemoveAll(s.dir))
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) read(path string) []byte {
	s.Helper()
	text, err := os.ReadFile(path)
	s.must(err)
	return text
}

func (s *site) path(parts ...string) string {
	return filepath.Join(append([]string{s.dir, "cluster"}, parts...)...)
}

func (s *site) home(name string) string {
	if name[0] == 'h' {
		return s.path("hosts", name)
	}
	return s.path("coordinators", name)
}

func (s *site) config(name string) string { return filepath.Join(s.home(name), "shufflefair.toml") }
func (s *site) disk(name string) string   { return filepath.Join(s.home(name), "data") }

func (s *site) address(name string, port int) string {
	number := 1 + int(name[1]-'0')
	if name[0] == 'h' {
		number += 100
	}
	return fmt.Sprintf("%s.%d:%d", s.subnet, number, port)
}

// try runs a command as the administrator.
func (s *site) try(arguments ...string) (string, error) {
	cmd := exec.Command(binary, arguments...)
	cmd.Env = []string{"SHUFFLEFAIR_CONFIG=" + s.path("shufflefair.toml"), "SHUFFLEFAIR_TOKEN_FILE=" + s.path("admin.token")}
	out, err := cmd.CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

func (s *site) run(arguments ...string) string {
	s.Helper()
	out, err := s.try(arguments...)
	if err != nil {
		s.Fatalf("shufflefair %s: %v\n%s", strings.Join(arguments, " "), err, out)
	}
	return out
}

// describeNewcomers is step 1 of the runbook's "Replacing a member". It writes c0's configuration, with them, to file.
func (s *site) describeNewcomers(file string, names ...string) {
	text := s.read(s.config("c0"))
	for _, name := range names {
		text = fmt.Appendf(text, "\n[[coordinators]]\nname = %q\napi = %q\nraft = %q\nagents = %q\n",
			name, s.address(name, apiPort), s.address(name, raftPort), s.address(name, agentsPort))
	}
	s.must(os.WriteFile(file, text, 0o600))
	for _, name := range names {
		s.run("certs", "issue", name, s.home(name), "--config", file, "--credentials", s.home("c0"))
	}
	s.members = append(s.members, names...)
}

func (s *site) start(names ...string) {
	for _, name := range names {
		s.startWith(name)
	}
}

func (s *site) startWith(name string, flags ...string) {
	role := "coordinator"
	if name[0] == 'h' {
		role = "agent"
	}
	log, err := os.OpenFile(filepath.Join(s.dir, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	s.must(err)
	defer log.Close()
	cmd := exec.Command(binary, append([]string{role, "--config", s.config(name)}, flags...)...)
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	s.must(cmd.Start())
	s.running[name] = cmd
}

func (s *site) log(name string) string { return string(s.read(filepath.Join(s.dir, name+".log"))) }

func (s *site) signal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		_ = s.running[name].Process.Signal(signal) // it may have ended by itself
	}
}

func (s *site) end(signal syscall.Signal, names []string) {
	s.signal(signal, names...)
	for _, name := range names {
		_ = s.running[name].Wait() // the signal is its error
		delete(s.running, name)
	}
}

func (s *site) kill(names ...string) { s.end(syscall.SIGKILL, names) }
func (s *site) stop(names ...string) { s.end(syscall.SIGTERM, names) }

// copyDisk copies a running member's data directory, and returns a function that puts the copy back.
func (s *site) copyDisk(name string) (rewind func()) {
	kept, err := os.MkdirTemp(s.dir, "copy")
	s.must(err)
	s.signal(syscall.SIGSTOP, name)
	s.must(os.CopyFS(kept, os.DirFS(s.disk(name))))
	s.signal(syscall.SIGCONT, name)
	return func() {
		s.must(os.RemoveAll(s.disk(name)))
		s.must(os.CopyFS(s.disk(name), os.DirFS(kept)))
	}
}

func (s *site) add(name string) {
	s.Helper()
	var out string
	var err error
	if !eventually(20*time.Second, func() bool { out, err = s.try("member", "add", name, s.address(name, raftPort)); return err == nil }) {
		s.Fatalf("adding %s: %v\n%s", name, err, out)
	}
}

// awaitHealth waits until so many members show no problem and one of them leads, and returns that one.
func (s *site) awaitHealth(members int) (leader string) {
	s.Helper()
	var out string
	healthy := eventually(30*time.Second, func() bool {
		var list struct {
			Members []struct{ Name, Role, Problem string }
		}
		out, _ = s.try("member", "list", "--json", "--timeout", "3s")
		_ = json.Unmarshal([]byte(out), &list) // a failure lists nobody
		leader = ""
		var well int
		for _, m := range list.Members {
			if m.Problem == "" {
				well++
			}
			if m.Role == "leader" {
				leader = m.Name
			}
		}
		return well == members && leader != ""
	})
	if !healthy {
		s.Fatalf("the cluster did not become healthy:\n%s", out)
	}
	return leader
}

func (s *site) clientConfig(who string, members ...string) client.Config {
	file := s.path("tenants", who+".token")
	if who == "admin" {
		file = s.path("admin.token")
	}
	if len(members) == 0 {
		members = slices.Clone(s.members)
	}
	config := client.Config{CA: s.read(s.path("ca.pem")), Token: strings.TrimSpace(string(s.read(file)))}
	for _, name := range members {
		config.Coordinators = append(config.Coordinators, s.address(name, apiPort))
	}
	return config
}

// connect returns a client of a tenant or of "admin", which calls the named members, or else all.
func (s *site) connect(who string, members ...string) *client.Client {
	return s.connectWith(s.clientConfig(who, members...))
}

func (s *site) connectWith(config client.Config) *client.Client {
	c, err := client.New(config)
	s.must(err)
	s.Cleanup(func() { _ = c.Close() })
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clients = append(s.clients, c)
	return c
}

func (s *site) closeClients() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.clients {
		_ = c.Close()
	}
}

func (s *site) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(s.Context(), d)
	s.Cleanup(cancel)
	return ctx
}

func (s *site) register(c *client.Client, name string) client.Coflow {
	s.Helper()
	cf, err := c.Register(s.within(20*time.Second), client.Registration{Name: name})
	s.must(err)
	return cf
}

// transfer moves flow 0 of a coflow from h0 to h1.
func (s *site) transfer(ctx context.Context, c *client.Client, cf client.Coflow, text string) error {
	from := c.OnHost(filepath.Join(s.home("h0"), "agent.sock"))
	defer from.Close()
	to := c.OnHost(filepath.Join(s.home("h1"), "agent.sock"))
	defer to.Close()
	w, err := from.Send(ctx, cf.Ticket, client.Flow{}, "h1")
	if err != nil {
		return err
	}
	r, err := to.Receive(ctx, cf.Ticket, client.Flow{})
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

func eventually(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
