//go:build linux

package hostile

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/cli"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	testenv.RunSleepers()
	flag.Parse()
	if testing.Short() {
		os.Exit(m.Run())
	}
	os.Exit(cluster.WithBinary(m.Run))
}

// A site is a cluster in which tenant ann is honest, and tenant bob is not.
type site struct {
	*cluster.Cluster
	t        *testing.T
	machines *atomic.Int32 // the spare addresses that have been given out
}

func newSite(t *testing.T, members, hosts int, capacity coflow.Rate) site {
	return newSiteWith(t, members, hosts, capacity, func(*config.Cluster) {})
}

func newSiteWith(t *testing.T, members, hosts int, capacity coflow.Rate, edit func(*config.Cluster)) site {
	testenv.Long(t)
	return site{t: t, machines: new(atomic.Int32), Cluster: cluster.ForTest(t, cluster.Options{
		Hosts: hosts, Members: members, Capacity: capacity, Tenants: []config.Tenant{{Name: "ann", Weight: 1}, {Name: "bob", Weight: 1}},
		Executable: func(string) string { return cluster.Binary() },
		Edit: func(c *config.Cluster) {
			c.TunnelPorts = config.Ports{{First: 1024, Last: 65535}}
			edit(c)
		},
	})}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, condition func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := condition(); err == nil {
			return
		} else if time.Since(start) > 30*time.Second {
			t.Fatal(err)
		}
	}
}

// try runs a command with a token, and returns what it printed.
func (s site) try(tokenFile, line string) (string, error) {
	var out strings.Builder
	words := strings.Fields(fmt.Sprintf("%s --config %s --token-file %s", line, s.Layout.File(), tokenFile))
	var problems strings.Builder
	if code := cli.Run(s.t.Context(), words, strings.NewReader(""), &out, &problems); code != 0 {
		return "", fmt.Errorf("%s: exit %d: %s", line, code, problems.String())
	}
	return strings.TrimSpace(out.String()), nil
}

func (s site) admin(line string) string {
	s.t.Helper()
	out, err := s.try(s.Layout.AdminToken(), line)
	check(s.t, err)
	return out
}

func (s site) register(tenant string, entrances ...string) client.Coflow {
	s.t.Helper()
	cf, err := s.Client(tenant, 0).Register(s.t.Context(), client.Registration{Entrances: entrances})
	check(s.t, err)
	return cf
}

func (s site) logOf(dir string) string {
	text, _ := os.ReadFile(filepath.Join(dir, cluster.LogName))
	return string(text)
}

// transfer sends n bytes, and returns how many were read.
func transfer(ctx context.Context, from, to *client.Client, ticket string, flow uint64, host string, n int) (int64, error) {
	r, err := to.Receive(ctx, ticket, client.Flow{ID: flow})
	if err != nil {
		return 0, err
	}
	w, err := from.Send(ctx, ticket, client.Flow{ID: flow}, host)
	if err != nil {
		return 0, err
	}
	go func() {
		_, _ = w.Write(make([]byte, n))
		_ = w.Close()
	}()
	return io.Copy(io.Discard, r)
}

// A torrent is a flow of ann's that takes all that it can.
type torrent struct {
	received atomic.Int64
	failure  atomic.Pointer[error]
}

func (r *torrent) Write(p []byte) (int, error) {
	r.received.Add(int64(len(p)))
	return len(p), nil
}

func (s site) pour(from, to int) *torrent {
	r, ticket := new(torrent), s.register("ann").Ticket
	writer, err := s.Client("ann", from).Send(s.t.Context(), ticket, client.Flow{}, cluster.HostName(to))
	check(s.t, err)
	reader, err := s.Client("ann", to).Receive(s.t.Context(), ticket, client.Flow{})
	check(s.t, err)
	go func() {
		var err error
		for chunk := make([]byte, 64<<10); err == nil; {
			_, err = writer.Write(chunk)
		}
	}()
	go func() {
		_, err := io.Copy(r, reader)
		r.failure.Store(&err)
	}()
	if moved, _ := r.watch(time.Second); moved == 0 {
		s.t.Fatal("ann's flow does not move even before the attack")
	}
	return r
}

// watch returns how many bytes arrive in a span, and the longest time without any.
func (r *torrent) watch(span time.Duration) (moved int64, stall time.Duration) {
	began, first := time.Now(), r.received.Load()
	for last, lastAt := first, began; time.Since(began) < span; time.Sleep(10 * time.Millisecond) {
		if now := r.received.Load(); now != last {
			last, lastAt = now, time.Now()
		}
		stall = max(stall, time.Since(lastAt))
	}
	return r.received.Load() - first, stall
}

var resident = regexp.MustCompile(`VmRSS:\s*(\d+)`)

// megabytes is a process's resident size.
func megabytes(pid int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	match := resident.FindSubmatch(status)
	if match == nil {
		return 0
	}
	kb, _ := strconv.Atoi(string(match[1]))
	return kb / 1000
}

// The largest node under all of TestFloodsAtOnce's floods may have 600 MB. An attack stops at giveUpAt.
const allowedMB, giveUpAt = 600, 1500

// besiege repeats a step of an attack, and fails if the process grows beyond allowedMB.
func besiege(t *testing.T, pid, steps int, step func(i int)) (taken int) {
	t.Helper()
	before, most, began := megabytes(pid), 0, time.Now()
	for ; taken < steps && most < giveUpAt && time.Since(began) < 25*time.Second; taken++ {
		step(taken)
		most = max(most, megabytes(pid))
	}
	for i := 0; i < 20 && most < giveUpAt; i++ {
		time.Sleep(100 * time.Millisecond)
		most = max(most, megabytes(pid))
	}
	t.Logf("after %d steps in %.1f s the node had grown from %d MB to %d MB", taken, time.Since(began).Seconds(), before, most)
	if most > allowedMB {
		t.Errorf("the node holds %d MB, and may have %d", most, allowedMB)
	}
	return taken
}

func (s site) dial(network, address string) net.Conn {
	s.t.Helper()
	conn, err := net.Dial(network, address)
	check(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	return conn
}

// toAPI connects as a stranger, who does not even have the cluster's ca.pem.
func (s site) toAPI(member int, protocol string) net.Conn {
	return tls.Client(s.dial("tcp", s.Config.Coordinators[member].API), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}})
}

// The ops of the agent's local socket that the attacks use.
const opSend, opData = wire.OpSend, wire.OpData

// A local is a message to an agent's socket, which a tenant's own client could fill in at will.
type local struct {
	op                   wire.Op
	stream, flow, offset uint64
	ticket, peer         string
	payload              []byte
}

func (m local) appendTo(b []byte) []byte {
	frame := wire.Local{Op: m.op, Stream: m.stream, Key: coflow.FlowKey{Flow: coflow.FlowID(m.flow)}, Offset: coflow.Bytes(m.offset), Ticket: m.ticket, Peer: m.peer}
	const payloadLength = 4 // its place in the header
	start := len(b)
	b = frame.AppendFrame(b, nil)
	binary.LittleEndian.PutUint32(b[start+payloadLength:], uint32(len(m.payload)))
	return append(b, m.payload...)
}

// toAgent connects to a host's socket, and discards what the agent says.
func (s site) toAgent(host int) net.Conn {
	conn := s.dial("unix", s.Socket(host))
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	return conn
}
