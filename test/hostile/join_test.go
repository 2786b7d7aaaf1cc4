//go:build linux

package hostile

import (
	"context"
	"crypto/ecdsa"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// invite returns a file with a new join token for any host.
func (s site) invite() (file, token string) {
	token = s.admin("token invite --valid-for 1h")
	file = filepath.Join(string(s.Layout), fmt.Sprint("join", rand.Uint32()))
	check(s.t, os.WriteFile(file, []byte(token), 0o600))
	return file, token
}

func (s site) join(tokenFile, dir, name, address string) error {
	_, err := s.try(tokenFile, fmt.Sprintf("join --dir %s --name %s --address %s --capacity 100Mbps", filepath.Join(string(s.Layout), dir), name, address))
	return err
}

func (s site) startAgent(dir string, flags ...string) (stop func()) {
	home := filepath.Join(string(s.Layout), dir)
	agent := &cluster.Daemon{Name: dir, LogFile: filepath.Join(home, cluster.LogName)}
	agent.StartForTest(s.t, exec.Command(cluster.Binary(), append([]string{"agent", "--config", filepath.Join(home, "shufflefair.toml")}, flags...)...))
	return agent.Kill
}

func (s site) host(name string) *apiv1.Host {
	status, err := s.Admin.Admin().GetStatus(s.t.Context(), &apiv1.GetStatusRequest{Hosts: true})
	check(s.t, err)
	for _, h := range status.Hosts {
		if h.Name == name {
			return h
		}
	}
	return nil
}

func (s site) awaitLive(name string) {
	eventually(s.t, func() error {
		if h := s.host(name); !h.GetLive() || h.GetAtFloor() {
			return fmt.Errorf("%s has no lease", name)
		}
		return nil
	})
	time.Sleep(time.Second) // for the directory to reach every agent
}

// machine returns a new loopback address that stands for one.
func (s site) machine() string { return s.SpareAddress(int(s.machines.Add(1))) }

// serverPort is free on each of a site's addresses.
const serverPort = 8080

// serve answers each connection with a name, and then echoes.
func (s site) serve(name, machine string, port int) {
	listener, err := net.Listen("tcp", fmt.Sprint(machine, ":", port))
	check(s.t, err)
	s.t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				fmt.Fprintf(conn, "%-16s", name)
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
}

// relay is what any user of a machine can run there. It returns the address at which it listens.
func (s site) relay(from, to string) string {
	listener, err := net.Listen("tcp", from)
	check(s.t, err)
	s.t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", to); err == nil {
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				go func() { _, _ = io.Copy(near, far); near.Close() }()
			}
		}
	}()
	return listener.Addr().String()
}

// annReaches says whose server answers a tunnel of ann's.
func (s site) annReaches(host string, port int) string {
	cf, err := s.Client("ann", 0).Register(s.t.Context(), client.Registration{Entrances: []string{"h0"}})
	check(s.t, err)
	_, name, err := s.tunnel(cf.Ticket, host, port)
	if err != nil {
		return err.Error()
	}
	return name
}

// publicKeyAt reads an agent's key from the certificate that it shows to anyone.
func publicKeyAt(t *testing.T, address string) (key []byte) {
	_, _ = tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		key, _ = state.PeerCertificates[0].PublicKey.(*ecdsa.PublicKey).Bytes()
		return errors.New("seen enough")
	}})
	if key == nil {
		t.Fatal("the agent showed no certificate")
	}
	return key
}

// X6a. The holder of a join token repeats the join of a live host, with that host's public key.
func TestAJoinTokenCannotChangeALiveHost(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	hers, his, port := s.machine(), s.machine(), serverPort
	first, _ := s.invite()
	check(t, s.join(first, "v", "victim", hers+":7403"))
	s.startAgent("v")
	s.awaitLive("victim")
	s.serve("the real server", hers, port)
	s.serve("the thief", his, port)
	if got := s.annReaches(hers, port); got != "the real server" {
		t.Fatalf("before the attack, ann reached %q", got)
	}

	file, token := s.invite()
	_, err := client.Service(s.Admin.As(token), apiv1.NewEnrolmentServiceClient).Join(t.Context(), &apiv1.JoinRequest{
		Name: "victim", Key: publicKeyAt(t, hers+":7403"), Address: s.machine() + ":9", CapacityMbps: 1,
	})
	if h := s.host("victim"); h.Address != hers+":7403" || h.CapacityMbps != 100 {
		t.Errorf("the join answered %v, and the victim is now at %s with %g Mbps", err, h.Address, h.CapacityMbps)
	}
	if s.join(file, "t", "thief", hers+":7503") == nil {
		t.Fatal("a token for any host has joined on the victim's machine")
	}
	check(t, os.WriteFile(file, []byte(s.admin("token invite --valid-for 1h --host thief")), 0o600))
	check(t, s.join(file, "t", "thief", hers+":7503"))
	s.relay(hers+":7503", his+":7403")
	s.startAgent("t", "--listen", his+":7403")
	s.awaitLive("thief")
	if got := s.annReaches(hers, port); got == "the thief" {
		t.Errorf("ann's tunnel to %s reached %q", hers, got)
	}
}

// X6b. The name localhost stands in for the DNS name of the victim's machine. The thief takes it by joining from that
// machine's address, which nothing checks, and then moving.
func TestAJoinTokenCannotTakeAnotherMachinesDNSName(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	hers, his, port := s.machine(), s.machine(), serverPort
	file, _ := s.invite()
	// Every test shares 127.0.0.1, so only a relay listens there, on a port that the kernel picks.
	check(t, s.join(file, "v", "victim", s.relay("127.0.0.1:0", hers+":7403")))
	s.startAgent("v", "--listen", hers+":7403")
	s.awaitLive("victim")
	s.serve("the real server", hers, port)
	s.serve("the thief", his, port)
	if got := s.annReaches("localhost", port); got != "the real server" {
		t.Fatalf("before the attack, ann reached %q", got)
	}
	if s.join(file, "t", "localhost", his+":7403") == nil {
		t.Fatal("even the plain attempt was admitted")
	}

	if s.join(file, "t", "localhost", "127.0.0.1:9") != nil || s.join(file, "t", "localhost", his+":7403") != nil {
		return
	}
	s.startAgent("t")
	s.awaitLive("localhost")
	if got := s.annReaches("localhost", port); got == "the thief" {
		t.Errorf("ann's tunnel to the victim's DNS name reached %q", got)
	}
}

// X6c. The thief's agent only says that it has the victim's address. The victim's agent is then down for 6 s.
func TestAJoinTokenCannotEvictAHostWhoseAgentRestarts(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	hers, his, port := s.machine(), s.machine(), serverPort
	file, _ := s.invite()
	check(t, s.join(file, "v", "victim", hers+":7403"))
	stop := s.startAgent("v")
	s.awaitLive("victim")
	number := s.host("victim").Id
	s.serve("the real server", hers, port)
	s.serve("the thief", his, port)
	if s.join(file, "s", "squatter", hers+":7403") == nil {
		s.startAgent("s", "--listen", s.machine()+":7403")
		s.awaitLive("squatter")
	}

	stop()
	time.Sleep(6 * time.Second)
	if s.join(file, "t", "victim", his+":7403") == nil {
		s.startAgent("t")
	}
	s.startAgent("v")
	s.awaitLive("victim")
	if h, got := s.host("victim"), s.annReaches("victim", port); h.Id != number || got != "the real server" {
		t.Errorf("the name victim went from host %d to host %d, and ann's tunnel to it reached %q", number, h.Id, got)
	}
}

// X11. A stranger holds calls that watch the leader, on one connection. A host with a good join token must still get in.
func TestAStrangerKeepsNoHostFromJoining(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	file, _ := s.invite()
	check(t, s.join(file, "a", "before", s.machine()+":7403"))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	seen, err := client.Service(s.Admin, apiv1.NewCoflowServiceClient).WatchLeader(ctx, &apiv1.WatchLeaderRequest{})
	check(t, err)
	body, err := proto.Marshal(&apiv1.WatchLeaderRequest{Known: seen.Leadership})
	check(t, err)
	var watches []byte
	for id := range uint64(4200) {
		watches = appendCall(watches, id+1, apiv1.CoflowServiceWatchLeaderProcedure, body)
	}
	conn := s.toAPI(0, framing)
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	_, err = conn.Write(watches)
	check(t, err)
	time.Sleep(time.Second)
	began := time.Now()
	if err := s.join(file, "b", "during", s.machine()+":7403"); err != nil || time.Since(began) > 5*time.Second {
		t.Errorf("after %d kB from a stranger, the join took %v and ended with error %v", len(watches)/1000, time.Since(began).Round(time.Second), err)
	}
}

// U27
func TestAJoinTokenStopsNoTunnelToAnotherHost(t *testing.T) { squatBeside(t, ":7403") }

func TestAJoinTokenStopsNoTunnelToAHostAtAnotherPort(t *testing.T) { squatBeside(t, ":7603") }

func squatBeside(t *testing.T, victimsPort string) {
	t.Parallel()
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	hers := s.machine()
	file, _ := s.invite()
	check(t, s.join(file, "v", "victim", hers+victimsPort))
	s.startAgent("v")
	s.awaitLive("victim")
	s.serve("the real server", hers, serverPort)
	if s.join(file, "s", "squatter", hers+":7503") == nil {
		s.startAgent("s", "--listen", s.machine()+":7403")
		s.awaitLive("squatter")
	}
	for i, address := range []string{hers + ":7403", hers + ":7503", hers + victimsPort} { // These join elsewhere, and then move.
		name, own := fmt.Sprint("mover", i), s.machine()+":7403"
		check(t, s.join(file, name, name, own))
		check(t, s.join(file, name, name, address))
		s.startAgent(name, "--listen", own)
		s.awaitLive(name)
	}
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(time.Second) { // The directory may be late.
		if got := s.annReaches(hers, serverPort); got != "the real server" {
			t.Fatalf("beside the squatter, ann's tunnel gets %q", got)
		}
	}
}

func TestASquatterThatCameFirstIsNamedToItsVictim(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	file, _ := s.invite()
	for i, port := range []string{":7503", ":7403"} {
		hers, squatter, victim := s.machine(), fmt.Sprint("squatter", i), fmt.Sprint("victim", i)
		check(t, s.join(file, squatter, squatter, hers+port))
		stop := s.startAgent(squatter, "--listen", s.machine()+":7403")
		s.awaitLive(squatter)
		if err := s.join(file, victim, victim, hers+":7403"); !strings.Contains(fmt.Sprint(err), "host "+squatter+" is at "+hers+port) {
			t.Fatalf("behind a squatter at %s, the victim's join gets %v", port, err)
		}
		stop()
		s.admin("host remove " + squatter)
		check(t, s.join(file, victim, victim, hers+":7403"))
	}
}
