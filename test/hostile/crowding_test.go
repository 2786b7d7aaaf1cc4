//go:build linux

package hostile

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// hello asks h0's agent for a standing ticket, and returns the answer's status.
func (s site) hello(authorization string) int {
	api, err := s.TunnelAPI(0)
	check(s.t, err)
	request, err := http.NewRequest(http.MethodPost, "http://"+api+"/v1/hello", nil)
	check(s.t, err)
	request.Header.Set("Authorization", authorization)
	answer, err := http.DefaultClient.Do(request)
	check(s.t, err)
	defer answer.Body.Close()
	_, _ = io.Copy(io.Discard, answer.Body)
	return answer.StatusCode
}

// X54. Bob spells his token in 4,200 ways. Ann's job must still start during an outage.
func TestATenantCannotDisplaceAnothersStandingTicket(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	hers := "Bearer " + s.Secrets.TenantTokens["ann"]
	eventually(t, func() error {
		if status := s.hello(hers); status != http.StatusOK {
			return fmt.Errorf("ann's first hello has the status %d", status)
		}
		return nil
	})
	for spaces := range 4200 {
		s.hello("Bearer " + strings.Repeat(" ", spaces) + s.Secrets.TenantTokens["bob"])
	}
	_, err := s.Inject(t.Context(), fault.KillMember, 0)
	check(t, err)
	if status := s.hello(hers); status != http.StatusOK {
		t.Errorf("with no coordinator, ann's hello has the status %d", status)
	}
}

// X54. A stranger at another address begins more renewals than there is room for, and finishes none.
func TestAStrangerKeepsNoHostFromRenewing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	const settings, headers, endHeaders = 4, 1, 4
	path := apiv1.EnrolmentServiceRenewProcedure
	head := fmt.Appendf([]byte{0x83, 0x87, 4, byte(len(path))}, "%s\x0f\x10\x11application/proto", path) // POST, https, the path and the content's type
	attack := appendH2Frame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), settings, 0, 0, nil)
	for stream := range uint32(4500) {
		attack = appendH2Frame(attack, headers, endHeaders, 2*stream+1, head)
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IP{127, 9, 9, 9}}}
	conn, err := tls.DialWithDialer(&dialer, "tcp", s.Config.Coordinators[0].API, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	check(t, err)
	defer conn.Close()
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	_, err = conn.Write(attack)
	check(t, err)
	time.Sleep(2 * time.Second)
	honest := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	defer honest.CloseIdleConnections()
	_, err = apiv1.NewEnrolmentServiceClient(honest, "https://"+s.Config.Coordinators[0].API).Renew(t.Context(), &apiv1.RenewRequest{})
	if connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("another host's renewal was not even looked at: %v", err)
	}
}

// X54. Another user floods the agent's two local listeners, while ann's connections have yet to show anything.
func TestAUsersConnectionsCloseNoOtherUsers(t *testing.T) {
	if os.Getuid() != 0 {
		testenv.Missing(t, "root")
	}
	t.Parallel()
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	api, err := s.TunnelAPI(0)
	check(t, err)
	dir, err := os.Open(string(s.Layout.Host("h0"))) // The other user may not search the directories above it.
	check(t, err)
	defer dir.Close()
	check(t, dir.Chmod(0o711))
	socket := fmt.Sprintf("/proc/self/fd/%d/agent.sock", dir.Fd())
	pool, session := s.toPool(0), s.dial("unix", socket)
	flooded := make(chan error)
	go func() {
		runtime.LockOSThread() // Only this thread changes its user. It must not end, or the nodes that it has started would.
		defer runtime.UnlockOSThread()
		const unchanged, nobody = ^uintptr(0), 65534
		if _, _, failure := unix.RawSyscall(unix.SYS_SETRESUID, unchanged, nobody, unchanged); failure != 0 {
			flooded <- failure
			return
		}
		defer unix.RawSyscall(unix.SYS_SETRESUID, unchanged, 0, unchanged)
		for network, address := range map[string]string{"tcp": api, "unix": socket} {
			for open := 0; open < 2*connlimit.MaxAnonymous; {
				if conn, err := net.Dial(network, address); err == nil {
					t.Cleanup(func() { conn.Close() })
					open++
				} else if !errors.Is(err, syscall.EAGAIN) {
					flooded <- err
					return
				}
			}
		}
		flooded <- nil
	}()
	check(t, <-flooded)
	for name, conn := range map[string]net.Conn{"pool": pool, "client": session} {
		_ = conn.SetReadDeadline(time.Now().Add(2 * time.Second))
		if _, err := io.Copy(io.Discard, conn); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("ann's %s was closed: %v", name, err)
		}
	}
}

// X53. Bob may have one port. He leaves its events unread and ends its coflow, so that the agent keeps only his request.
func TestARequestWhoseEventsAreUnreadKeepsItsPlace(t *testing.T) {
	t.Parallel()
	s := newSiteWith(t, 1, 1, 100*coflow.Mbps, func(c *config.Cluster) { c.MaxTunnels = 1 })
	open := func() (_ net.Conn, _ client.ID, answer string) {
		conn, cf := s.toTunnelAPI(0), s.register("bob", "h0")
		body := fmt.Sprintf(`{"ticket":%q,"host":"h0","port":1,"any_user":true}`, cf.Ticket)
		fmt.Fprintf(conn, "POST /v1/tunnel HTTP/1.1\r\nHost: agent\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		answer, _ = bufio.NewReader(response.Body).ReadString('\n')
		return conn, cf.ID, answer
	}
	first, id, answer := open()
	var host string
	var port int
	_, err := fmt.Sscanf(answer, `{"event":"listening","host":%q,"port":%d`, &host, &port)
	check(t, err)
	for range 3000 {
		if conn, err := net.Dial("tcp", fmt.Sprint(host, ":", port)); err == nil {
			_, _ = conn.Read(make([]byte, 1))
			conn.Close()
		}
	}
	s.admin(fmt.Sprint("cancel ", id))
	time.Sleep(2 * time.Second)
	if _, _, answer := open(); !strings.Contains(answer, "agent_full") {
		t.Fatalf("a second request was answered with %s", answer)
	}
	first.Close()
	eventually(t, func() error {
		if _, _, answer := open(); !strings.Contains(answer, "listening") {
			return fmt.Errorf("once the first had gone, a request was answered with %s", answer)
		}
		return nil
	})
}

// Bob and a stranger attack the leader and every agent at once. Ann's shuffles must complete meanwhile, with the right bytes.
func TestShufflesCompleteBesideSeveralAttacks(t *testing.T) {
	const hosts, size = 3, 500_000
	s := newSite(t, 1, hosts, 100*coflow.Mbps)
	ctx, end := context.WithCancel(t.Context())
	var attackers sync.WaitGroup
	defer attackers.Wait()
	defer end()
	var steps []*atomic.Int64
	keepUp := func(pause time.Duration, step func(i uint64)) {
		taken := new(atomic.Int64)
		steps = append(steps, taken)
		attackers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				step(uint64(taken.Load()))
				taken.Add(1)
			}
		})
	}
	write := func(conn net.Conn, batch int, frame func(b []byte, i uint64) []byte) {
		keepUp(20*time.Millisecond, func(step uint64) {
			var frames []byte
			for i := range uint64(batch) {
				frames = frame(frames, step*uint64(batch)+i)
			}
			_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
			_, _ = conn.Write(frames)
		})
	}
	bob, bobs := s.Client("bob", 0), s.register("bob", "h0").Ticket
	for host := range hosts {
		sparse, next := s.register("bob").Ticket, cluster.HostName((host+1)%hosts)
		write(s.toAgent(host), 500, func(b []byte, i uint64) []byte {
			return local{op: wire.OpReconfirm, flow: i << 8, ticket: sparse}.appendTo(b)
		})
		write(s.toAgent(host), 100, func(b []byte, i uint64) []byte {
			b = local{op: opSend, stream: 1 + i, flow: i*hosts + uint64(host), ticket: bobs, peer: next}.appendTo(b)
			return local{op: wire.OpAbort, stream: 1 + i}.appendTo(b)
		})
		write(s.toPool(host), 100, func(b []byte, i uint64) []byte {
			return fmt.Appendf(b, `{"op":"open","id":%d,"ticket":%q,"host":"!","port":7337}`+"\n", 1+i, bobs)
		})
	}
	write(s.toAPI(0, framing), 100, func(b []byte, i uint64) []byte { // He reads no answer.
		return appendCall(b, 1+i, apiv1.CoflowServiceListProcedure, nil, "Authorization", "Bearer "+s.Secrets.TenantTokens["bob"])
	})
	stranger := s.toAPI(0, framing)
	go func() { _, _ = io.Copy(io.Discard, stranger) }()
	write(stranger, 50, func(b []byte, i uint64) []byte { return appendCall(b, 1+i, apiv1.EnrolmentServiceRenewProcedure, nil) })
	var ids []client.FlowID
	for i := range client.FlowID(4096) {
		ids = append(ids, 2*i)
	}
	seal := client.Flows(ids...)
	keepUp(5*time.Millisecond, func(i uint64) {
		if cf, err := bob.TryRegister(ctx, client.Registration{}); err == nil && i%2 == 0 {
			_, _ = bob.Seal(ctx, cf.ID, seal)
		} else if err == nil {
			_, _ = bob.Cancel(ctx, cf.ID, "")
		}
	})

	shuffles := 0
	for began := time.Now(); shuffles < 3 || time.Since(began) < 10*time.Second; shuffles++ {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		ann, cf := s.Client("ann", 0), s.register("ann")
		var flows errgroup.Group
		for id := range hosts * hosts {
			flow, content := client.Flow{ID: client.FlowID(id)}, bytes.Repeat([]byte{byte(id), byte(shuffles), 1, 2, 3}, size/5)
			w, err := s.Client("ann", id/hosts).Send(ctx, cf.Ticket, flow, cluster.HostName(id%hosts))
			check(t, err)
			r, err := s.Client("ann", id%hosts).Receive(ctx, cf.Ticket, flow)
			check(t, err)
			flows.Go(func() error {
				_, err := w.Write(content)
				return errors.Join(err, w.Close())
			})
			flows.Go(func() error {
				got, err := io.ReadAll(r)
				if err == nil && !bytes.Equal(got, content) {
					err = fmt.Errorf("flow %d has other bytes", id)
				}
				return err
			})
		}
		check(t, flows.Wait())
		_, err := ann.Seal(ctx, cf.ID, client.FirstFlows(hosts*hosts))
		check(t, err)
		if ended, err := ann.Wait(ctx, cf.ID); err != nil || ended.State != client.Complete {
			t.Fatalf("shuffle %d is %v: %v", shuffles, ended.State, err)
		}
	}
	t.Logf("ann completed %d shuffles", shuffles)
	for attack, taken := range steps {
		if taken.Load() == 0 {
			t.Errorf("attack %d took no step", attack)
		}
	}
	for _, pid := range []int{s.MemberPID(0), s.AgentPID(0), s.AgentPID(1), s.AgentPID(2)} {
		if held := megabytes(pid); held == 0 || held > allowedMB {
			t.Errorf("a node holds %d MB, and may have %d", held, allowedMB)
		}
	}
}
