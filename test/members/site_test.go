//go:build linux

package members

import (
	"cmp"
	"context"
	"flag"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const apiPort, raftPort, agentsPort, peersPort = cluster.APIPort, cluster.RaftPort, cluster.AgentsPort, cluster.PeersPort

func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() {
		os.Exit(m.Run())
	}
	os.Exit(cluster.WithBinary(m.Run))
}

// A site is a cluster.Site and its test. The short names keep the scenarios easy to read.
type site struct {
	*testing.T
	*cluster.Site
	dir     string
	members []string

	portShift int // of c0's ports for clients and agents; see prepareToGrow

	mu      sync.Mutex
	clients []*client.Client
}

// newSite writes the files, and starts nothing. The tenants are ads and search, unless others are named.
func newSite(t *testing.T, members, hosts int, tenants ...string) *site {
	testenv.Long(t)
	s := &site{T: t, Site: cluster.NewSite(t, members, hosts, "--capacity", "1Gbps", "--tenant", cmp.Or(strings.Join(tenants, ","), "ads,search"))}
	s.dir, s.members = s.Dir, cluster.MemberNames(members)
	return s
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) read(path string) []byte                 { return s.Read(path) }
func (s *site) home(name string) string                 { return s.Home(name) }
func (s *site) config(name string) string               { return s.ConfigFile(name) }
func (s *site) disk(name string) string                 { return s.Disk(name) }
func (s *site) try(arguments ...string) (string, error) { return s.Try(arguments...) }
func (s *site) run(arguments ...string) string          { s.Helper(); return s.Do(arguments...) }
func (s *site) log(name string) string                  { return string(s.Read(s.Node(name).LogFile)) }
func (s *site) kill(names ...string)                    { s.End(syscall.SIGKILL, names...) }
func (s *site) stop(names ...string)                    { s.End(syscall.SIGTERM, names...) }
func (s *site) add(name string)                         { s.Helper(); s.AddMember(name) }
func (s *site) awaitHealth(members int) (leader string) { s.Helper(); return s.AwaitHealth(members) }
func (s *site) startWith(name string, flags ...string)  { s.Helper(); s.Start(name, flags...) }

func (s *site) address(name string, port int) string {
	if name == "c0" && port != raftPort {
		port += s.portShift
	}
	return s.Address(name, port)
}

func (s *site) describeNewcomers(file string, names ...string) {
	s.DescribeNewcomers(file, names...)
	s.members = append(s.members, names...)
}

func (s *site) start(names ...string) {
	for _, name := range names {
		s.startWith(name)
	}
}

// signal returns once a SIGSTOP has taken effect.
func (s *site) signal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		if signal == syscall.SIGSTOP {
			s.Node(name).Pause()
		} else {
			s.Node(name).Signal(signal)
		}
	}
}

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

func (s *site) clientConfig(who string, members ...string) client.Config {
	if len(members) == 0 {
		members = s.members
	}
	config := s.ClientConfig(who)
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
	c := s.Connect(config)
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

func (s *site) register(c *client.Client, name string, entrances ...string) client.Coflow {
	s.Helper()
	cf, err := c.Register(s.within(20*time.Second), client.Registration{Name: name, Entrances: entrances})
	s.must(err)
	return cf
}

func (s *site) transfer(ctx context.Context, c *client.Client, cf client.Coflow, text string) error {
	return s.Transfer(ctx, c, cf.Ticket, text)
}

var eventually = cluster.Eventually
