//go:build linux

package disks

import (
	"cmp"
	"context"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const apiPort, raftPort, agentsPort, peersPort, metricsPort = cluster.APIPort, cluster.RaftPort, cluster.AgentsPort, cluster.PeersPort, cluster.MetricsPort

// A site is a cluster.Site and its test. The short names keep the scenarios easy to read.
type site struct {
	*testing.T
	*cluster.Site
	dir     string
	members []string
	drives  map[string]*drive
	adjust  func(name string, cmd *exec.Cmd) // if set, sees each daemon's command before it starts
}

// newSite writes the files, and starts nothing. The tenants are ads and search, unless others are named.
func newSite(t *testing.T, members, hosts int, tenants ...string) *site {
	testenv.Long(t)
	s := &site{T: t, Site: cluster.NewSite(t, members, hosts, "--capacity", "1Gbps", "--tenant", cmp.Or(strings.Join(tenants, ","), "ads,search"))}
	s.dir, s.members = s.Dir, cluster.MemberNames(members)
	s.drives = map[string]*drive{}
	t.Cleanup(s.removeDrives)
	return s
}

func (s *site) removeDrives() {
	for _, d := range s.drives {
		d.set(well)
		d.delay.Store(0)
	}
	for name, d := range s.drives {
		s.kill(name)
		d.remove()
	}
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) read(path string) []byte                         { return s.Read(path) }
func (s *site) path(parts ...string) string                     { return s.Path(parts...) }
func (s *site) home(name string) string                         { return s.Home(name) }
func (s *site) config(name string) string                       { return s.ConfigFile(name) }
func (s *site) disk(name string) string                         { return s.Disk(name) }
func (s *site) address(name string, port int) string            { return s.Address(name, port) }
func (s *site) try(arguments ...string) (string, error)         { return s.Try(arguments...) }
func (s *site) run(arguments ...string) string                  { s.Helper(); return s.Do(arguments...) }
func (s *site) log(name string) string                          { return string(s.Read(s.Node(name).LogFile)) }
func (s *site) kill(names ...string)                            { s.End(syscall.SIGKILL, names...) }
func (s *site) stop(names ...string)                            { s.End(syscall.SIGTERM, names...) }
func (s *site) add(name string)                                 { s.Helper(); s.AddMember(name) }
func (s *site) awaitHealth(members int) (leader string)         { s.Helper(); return s.AwaitHealth(members) }
func (s *site) connectWith(config client.Config) *client.Client { return s.Connect(config) }

func (s *site) describeNewcomers(file string, names ...string) {
	s.DescribeNewcomers(file, names...)
	s.members = append(s.members, names...)
}

func (s *site) start(names ...string) {
	for _, name := range names {
		s.startWith(name)
	}
}

func (s *site) startWith(name string, flags ...string) {
	cmd := s.NodeCommand(name, append([]string{"--listen-metrics", s.address(name, metricsPort)}, flags...)...)
	if s.adjust != nil {
		s.adjust(name, cmd)
	}
	s.must(s.Node(name).Start(cmd))
}

func (s *site) clientConfig(who string, members ...string) client.Config {
	if len(members) == 0 {
		members = s.members
	}
	return s.ClientConfig(who, members...)
}

// connect returns a client of a tenant or of "admin", which calls the named members, or else all.
func (s *site) connect(who string, members ...string) *client.Client {
	return s.connectWith(s.clientConfig(who, members...))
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

func (s *site) transfer(ctx context.Context, c *client.Client, cf client.Coflow, text string) error {
	return s.Transfer(ctx, c, cf.Ticket, text)
}

var eventually = cluster.Eventually
