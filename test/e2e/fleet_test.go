package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/httpapi"
	"github.com/shufflefair/shufflefair/internal/agent/inplace"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const servicePort = 8093

// A fleet is a site whose hosts are provisioned as an autoscaler would: 'join' with one token, and then the agent.
type fleet struct {
	site
	t          *testing.T
	dir, token string
}

func newFleet(t *testing.T) fleet {
	s := site{cluster.ForTest(t, cluster.Options{
		Hosts: 1, Capacity: capacity, WarmLinks: 4, Tenants: []config.Tenant{{Name: "ann", Weight: 1}},
		Edit: func(c *config.Cluster) { c.TunnelPorts = config.Ports{{First: servicePort, Last: servicePort}} },
	})}
	dir, err := os.MkdirTemp("", "fleet") // short, for the sockets' sake
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	f := fleet{site: s, t: t, dir: dir, token: filepath.Join(dir, "token")}
	check(t, os.WriteFile(f.token, []byte(s.admin(t, "token invite")), 0o600))
	return f
}

func (f fleet) join(disk, name, ip string) outcome {
	return run(f.t, f.as(f.token, fmt.Sprintf("join --dir %s --name %s --address %s --capacity 20Mbps", filepath.Join(f.dir, disk), name, ip)))
}

// A machine runs an agent, and a service that answers with the name of the machine's disk.
type machine struct {
	disk, name, ip, socket string
	agent                  *agent.Agent
	alive                  context.Context
	kill                   func()
}

// boot joins until the cluster lets it, as a supervisor that restarts a failed unit does.
func (f fleet) boot(disk, name, ip string) *machine { return f.bootWith(disk, name, ip, inplace.Open) }

func (f fleet) bootWith(disk, name, ip string, open func(*config.Node[config.Host], *slog.Logger) *inplace.Service) *machine {
	t := f.t
	eventually(t, func() error {
		if o := f.join(disk, name, ip); o.code != 0 {
			return errors.New(o.err)
		}
		return nil
	})
	node, err := config.LoadAgent(config.Overrides{File: filepath.Join(f.dir, disk, config.FileName)})
	check(t, err)
	quiet := slog.New(slog.DiscardHandler)
	inPlace := open(node, quiet)
	a, err := agent.Start(node, agent.Options{WarmLinks: 4, InPlace: inPlace})
	check(t, err)
	tunnels, err := httpapi.Start(a, inPlace, node, quiet)
	check(t, err)
	service, err := net.Listen("tcp", net.JoinHostPort(ip, fmt.Sprint(servicePort)))
	check(t, err)
	go func() {
		for conn, err := service.Accept(); err == nil; conn, err = service.Accept() {
			_, _ = conn.Write([]byte(disk))
			conn.Close()
		}
	}()
	alive, die := context.WithCancel(t.Context())
	kill := sync.OnceFunc(func() {
		die()
		_ = errors.Join(service.Close(), tunnels.Close(), a.Close(), inPlace.Close())
	})
	t.Cleanup(kill)
	select {
	case <-a.Leased():
	case <-time.After(patience):
		t.Errorf("%s got no lease", name)
	}
	return &machine{disk: disk, name: name, ip: ip, socket: node.Paths.Socket, agent: a, alive: alive, kill: kill}
}

// awaitReachable returns once a tunnel from one machine to another's address, and one to its name, lead to that machine.
func (f fleet) awaitReachable(from, to *machine) {
	ticket := f.register(f.t, "ann", "h0").Ticket
	api, err := os.ReadFile(tunnel.AddressFile(from.socket))
	check(f.t, err)
	for _, target := range []string{to.ip, to.name} {
		eventually(f.t, func() error {
			opened, err := tunnel.Open(f.t.Context(), strings.TrimSpace(string(api)), tunnel.Request{Ticket: ticket, Host: target, Port: servicePort})
			if err != nil {
				return err
			}
			defer opened.Close()
			conn, err := net.Dial("tcp", opened.Address)
			if err != nil {
				return err
			}
			defer conn.Close()
			answer, err := io.ReadAll(conn)
			if err == nil && string(answer) != to.disk {
				f.t.Errorf("a tunnel to %s led to %s, and not to %s", target, answer, to.disk)
			}
			return err
		})
	}
}

func (f fleet) awaitStatus(live, known, expired int) {
	f.t.Helper()
	eventually(f.t, func() error {
		s, err := f.Admin.Admin().GetStatus(f.t.Context(), &apiv1.GetStatusRequest{})
		if got := [...]int{int(s.GetHostsLive()), int(s.GetHostsKnown()), int(s.GetHostsExpired())}; got != [...]int{live, known, expired} {
			return fmt.Errorf("%v hosts are live, known and expired, want %d, %d and %d: %v", got, live, known, expired, err)
		}
		return nil
	})
}

var errWrongBytes = errors.New("wrong bytes")

// shuffle moves a coflow between two machines. Their tasks die with them.
func shuffle(job *client.Client, from, to *machine) error {
	ctx, stop := context.WithTimeout(from.alive, patience)
	defer stop()
	defer context.AfterFunc(to.alive, stop)()
	cf, err := job.Register(ctx, client.Registration{})
	if err != nil {
		return err
	}
	sender := job.OnHost(from.socket)
	receiver := job.OnHost(to.socket)
	defer sender.Close()
	defer receiver.Close()
	payload := bytes.Repeat([]byte(fmt.Sprint(cf.ID, " ")), 20_000)
	r, err := receiver.Receive(ctx, cf.Ticket, client.Flow{})
	if err != nil {
		return err
	}
	w, err := sender.Send(ctx, cf.Ticket, client.Flow{}, to.name)
	if err != nil {
		return err
	}
	go func() {
		_, _ = w.Write(payload)
		_ = w.Close()
	}()
	got, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	if !bytes.Equal(got, payload) {
		return errWrongBytes
	}
	_, err = job.SealAndWait(ctx, cf.ID, client.FirstFlows(1))
	return err
}

// Every host dies without notice and is replaced, a few at a time. In turn, a successor has the dead host's address, its
// address and its name, or neither. No coflow between living hosts may fail.
func TestHostsAreReplacedUnderLoadWithNoOperator(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	size := 9
	wave := 3
	jobs := 2
	if *long {
		size = 200
		wave = 20
		jobs = 32
	}
	f := newFleet(t)
	f.admin(t, "settings --expire-hosts 4s --remove-hosts 10s")
	machines := make([]atomic.Pointer[machine], size)
	inWaves := func(do func(i int)) {
		for first := 0; first < size; first += wave {
			var running sync.WaitGroup
			for i := first; i < first+wave; i++ {
				running.Go(func() { do(i) })
			}
			running.Wait()
		}
	}
	inWaves(func(i int) { machines[i].Store(f.boot(fmt.Sprint("a", i), fmt.Sprint("old", i), f.SpareAddress(i))) })
	// Jobs use a host once the others have heard of it.
	awaitKnown := func(m *machine) {
		isIt := func(h wire.HostEntry) bool { return h.Host == m.agent.Host() }
		for i := range machines {
			eventually(t, func() error {
				if other := machines[i].Load(); other.alive.Err() == nil && !slices.ContainsFunc(other.agent.Hosts(), isIt) {
					return fmt.Errorf("%s has not heard of %s", other.name, m.name)
				}
				return nil
			})
		}
	}
	inWaves(func(i int) { awaitKnown(machines[i].Load()) })

	var load sync.WaitGroup
	var completed, interrupted atomic.Int64
	loading, stop := context.WithCancel(t.Context())
	defer load.Wait()
	defer stop()
	job := f.Client("ann", 0)
	for range jobs {
		load.Go(func() {
			for loading.Err() == nil {
				// Each host has a few partners, since all the agents share this process and its limit on files.
				i := rand.N(size)
				from := machines[i].Load()
				to := machines[(i+1+7*rand.N(4))%size].Load()
				if from.alive.Err() != nil || to.alive.Err() != nil {
					time.Sleep(time.Millisecond)
					continue
				}
				switch err := shuffle(job, from, to); {
				case err == nil:
					completed.Add(1)
				case err != errWrongBytes && (from.alive.Err() != nil || to.alive.Err() != nil):
					interrupted.Add(1)
				default:
					t.Errorf("a coflow from %s to %s failed: %v", from.name, to.name, err)
				}
			}
		})
	}
	began := time.Now()
	inWaves(func(i int) {
		dead := machines[i].Load()
		dead.kill()
		name := fmt.Sprint("new", i)
		ip := dead.ip
		switch i % 3 {
		case 1:
			name = dead.name
		case 2:
			ip = f.SpareAddress(size + i)
		}
		successor := f.boot(fmt.Sprint("b", i), name, ip)
		f.awaitReachable(machines[(i+wave)%size].Load(), successor)
		awaitKnown(successor)
		machines[i].Store(successor)
	})
	stop()
	load.Wait()
	t.Logf("%d hosts were replaced in %v; %d coflows completed, and %d lost a host", size, time.Since(began), completed.Load(), interrupted.Load())
	if completed.Load() == 0 {
		t.Error("there was no load")
	}
	f.awaitStatus(size+1, size+1, 0)
	f.admin(t, "doctor --wait 30s")
}

func TestAHostMovesExpiresReturnsAndJoinsAnew(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.admin(t, "settings --expire-hosts 2s")
	if o := run(t, f.as(f.token, "join --name n --address 127.0.0.1 --dir "+f.dir)); o.code != 2 || !strings.Contains(o.err, "pass --capacity") {
		t.Errorf("with no capacity, on a link that has no speed: %+v", o)
	}
	peer := f.boot("peer", "peer", f.SpareAddress(0))
	m := f.boot("disk", "rover", f.SpareAddress(1))
	m.kill()
	f.awaitStatus(2, 2, 1)
	f.admin(t, "doctor --wait 30s")
	if o := f.join("disk", "rover", f.SpareAddress(2)); !strings.Contains(o.out, "has moved") {
		t.Errorf("with a new address: %+v", o)
	}
	m = f.boot("disk", "rover", f.SpareAddress(2))
	f.awaitReachable(peer, m)
	f.awaitStatus(3, 3, 0)

	if out := f.admin(t, "host set h0 *er --capacity 10Mbps"); strings.Count(out, "10Mbps") != 3 {
		t.Errorf("setting three hosts printed:\n%s", out)
	}
	if o := run(t, f.as(f.Layout.AdminToken(), "host drain peer typo")); o.code != 2 || strings.Contains(f.admin(t, "host list"), "draining") {
		t.Errorf("draining a host and a typo: %+v", o)
	}
	if out := f.admin(t, "host drain peer rover --wait"); strings.Count(out, "draining") != 2 {
		t.Errorf("draining two hosts printed:\n%s", out)
	}
	f.admin(t, "host resume *")

	m.kill()
	f.admin(t, "host remove rov*")
	f.awaitReachable(peer, f.boot("disk", "rover", f.SpareAddress(2)))
}

// OC4. The leader cannot tell this host from one that is cut off, and whose flows go on.
func TestAnExpiredHostIsNotTakenForDrained(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	f := newFleet(t)
	f.admin(t, "settings --expire-hosts 2s")
	f.boot("disk", "rover", f.SpareAddress(0)).kill()
	f.awaitStatus(1, 1, 1)
	if o := run(t, f.as(f.Layout.AdminToken(), "host drain rover --wait --timeout 5s")); o.code == 0 {
		t.Errorf("the drain has succeeded:\n%s", o.out)
	}
}
