package tunnel_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestHalfCloseAndPaceInBothDirections(t *testing.T) {
	b := newTestbed(t)
	entrance := b.open(b.request())
	target := b.listen(allowedPort)
	const size = 3 * coflow.MB
	for _, clientFirst := range []bool{true, false} {
		first, second := b.connect(entrance, target)
		if !clientFirst {
			first, second = second, first
		}
		for _, way := range [][2]*net.TCPConn{{first, second}, {second, first}} {
			began := time.Now()
			go func() {
				way[0].Write(noise(size))
				way[0].CloseWrite()
			}()
			if got := must(io.ReadAll(way[1])); !bytes.Equal(got, noise(size)) {
				t.Fatalf("read %d bytes, not those that were written", len(got))
			}
			if took, least := time.Since(began), capacity.Time(size)*9/10; took < least {
				t.Errorf("took %v, and the port allows no less than %v", took, least)
			}
		}
		b.expect(entrance, tunnel.Finished, "")
	}
	if got := coflow.Bytes(b.finish().Service); got < 4*size || got > 4*size+100 {
		t.Errorf("the coflow was served %d bytes, want %d", got, 4*size)
	}
}

func TestManyConnectionsSurviveBrokenLinks(t *testing.T) {
	b := newTestbed(t)
	entrance := b.open(b.request())
	target := b.listen(allowedPort)
	var connections sync.WaitGroup
	for i := range 40 {
		near, far := b.connect(entrance, target)
		want := noise(200*coflow.KB + coflow.Bytes(i))
		go func() {
			io.Copy(far, far)
			far.Close()
		}()
		connections.Go(func() {
			time.Sleep(time.Duration(i) * 20 * time.Millisecond)
			go func() {
				near.Write(want)
				near.CloseWrite()
			}()
			if got, err := io.ReadAll(near); err != nil || !bytes.Equal(got, want) {
				t.Errorf("connection %d: %d of %d bytes came back: %v", i, len(got), len(want), err)
			}
		})
	}
	undo := must(b.Inject(b.ctx, fault.BreakLinks, 0))
	time.Sleep(time.Second)
	undo()
	connections.Wait()
	b.finish()
}

func TestSealClosesTheEntranceAndSparesConnections(t *testing.T) {
	b := newTestbed(t)
	entrance := b.open(b.request())
	near, far := b.connect(entrance, b.listen(allowedPort))
	must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true}))
	b.expect(entrance, tunnel.Closed, tunnel.CoflowClosed)
	if _, err := net.Dial("tcp", entrance.Address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("connecting after the seal gave %v", err)
	}
	if _, err := tunnel.Open(b.ctx, b.api(), b.request()); code(err) != tunnel.CoflowClosed {
		t.Errorf("opening after the seal gave %v", err)
	}

	go func() {
		far.Write(noise(2 * coflow.MB))
		far.Close()
	}()
	if got := must(io.ReadAll(near)); !bytes.Equal(got, noise(2*coflow.MB)) {
		t.Errorf("read %d bytes after the seal, not those that were written", len(got))
	}
	if state := must(b.job.Get(b.ctx, b.coflow.ID)).State; state != client.Active {
		t.Errorf("the coflow is %v with a connection half open", state)
	}
	near.Close()
	b.awaitAllRead(b.coflow)
}

func TestWhatBreaksIsReset(t *testing.T) {
	b := newTestbed(t)
	target := b.listen(allowedPort)
	reset := func(conn *net.TCPConn) {
		conn.SetLinger(0)
		conn.Close()
	}
	for _, c := range []struct {
		name   string
		strike func(near, far *net.TCPConn)
		blame  tunnel.Code // none if the entrance dies
	}{
		{"the client resets", func(near, _ *net.TCPConn) { reset(near) }, tunnel.ClientFailed},
		{"the target resets", func(_, far *net.TCPConn) { reset(far) }, tunnel.TargetFailed},
		{"the far agent is killed", func(_, _ *net.TCPConn) { b.restart(1) }, tunnel.PeerUnreachable},
		{"the near agent is killed", func(_, _ *net.TCPConn) { b.restart(0) }, ""},
		{"the coflow is cancelled", func(_, _ *net.TCPConn) { must(b.job.Cancel(b.ctx, b.coflow.ID, "")) }, tunnel.CoflowClosed},
	} {
		t.Log(c.name)
		entrance := b.open(b.request())
		near, far := b.connect(entrance, target)
		c.strike(near, far)
		if c.blame != tunnel.ClientFailed {
			b.expectReset("the client", near)
		}
		if c.blame != tunnel.TargetFailed {
			b.expectReset("the target", far)
		}
		if c.blame != "" {
			b.expect(entrance, tunnel.Broken, c.blame)
		}
		target.Close() // a restarted exit may have dialled it
		target = b.listen(allowedPort)
	}
}

// The exit's write is likely to be the first to hear of the reset, which leaves its read with a clean end of stream.
func TestResetDuringUploadIsNoCleanEnd(t *testing.T) {
	b := newTestbed(t)
	entrance := b.open(b.request())
	target := b.listen(allowedPort)
	for range 30 {
		near, far := b.connect(entrance, target)
		near.Write(noise(100 * coflow.KB))
		io.CopyN(io.Discard, far, 20_000)
		far.SetLinger(0)
		far.Close()
		b.expectReset("the client", near)
	}
	b.expectLoss()
}

func TestRestartedExitNeverRepeatsBytes(t *testing.T) {
	b := newTestbed(t)
	entrance := b.open(b.request())
	target := b.listen(allowedPort)
	near, _ := b.connect(entrance, target)
	near.Write([]byte("pay once"))
	b.restart(1)
	b.expect(entrance, tunnel.Broken, tunnel.PeerUnreachable)
	target.(*net.TCPListener).SetDeadline(time.Now().Add(200 * time.Millisecond))
	if again, err := target.Accept(); err == nil {
		if got, err := io.ReadAll(b.own(again)); len(got) > 0 || err == nil {
			t.Errorf("a second connection brought %q and %v", got, err)
		}
	}
	b.expectLoss()
}

func TestRestartedExitDoesNotDialAgain(t *testing.T) {
	b := newTestbed(t)
	entrance := b.open(b.request())
	target := b.listen(allowedPort)
	near, far := b.connect(entrance, target)
	must(near.Write([]byte("x")))
	must(far.Read(make([]byte, 1)))
	b.restart(1)
	b.expect(entrance, tunnel.Broken, tunnel.PeerUnreachable)
	target.(*net.TCPListener).SetDeadline(time.Now().Add(200 * time.Millisecond))
	if again, err := target.Accept(); err == nil {
		again.Close()
		t.Error("the target got a second connection")
	}
}

func TestExitDialsOnlyAllowedPorts(t *testing.T) {
	b := newTestbed(t)
	nobody := b.open(b.request())
	b.expectTurnedAway(nobody)
	b.expect(nobody, tunnel.Broken, tunnel.TargetFailed)

	secret := b.listen(allowedPort + 1)
	request := b.request()
	request.Port++
	forbidden := b.open(request)
	b.expectTurnedAway(forbidden)
	b.expect(forbidden, tunnel.Broken, tunnel.PortNotAllowed)
	secret.(*net.TCPListener).SetDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := secret.Accept(); err == nil {
		t.Error("the exit dialled a port that is not allowed")
	}
	if !strings.Contains(b.log("h1"), "port that is not allowed") {
		t.Error("the refusal is not in the log")
	}
	b.expectLoss()
}

func code(err error) tunnel.Code {
	if e, is := errors.AsType[*tunnel.Error](err); is {
		return e.Code
	}
	return ""
}

func TestBadRequestsAreRefused(t *testing.T) {
	b := newTestbed(t)
	for want, spoil := range map[tunnel.Code]func(*tunnel.Request){
		tunnel.BadToken:    func(r *tunnel.Request) { r.Ticket = r.Ticket[:10] + "zz" + r.Ticket[12:] },
		tunnel.UnknownHost: func(r *tunnel.Request) { r.Host = "" },
		tunnel.BadRequest:  func(r *tunnel.Request) { r.Listen = 443 },
	} {
		request := b.request()
		spoil(&request)
		if _, err := tunnel.Open(b.ctx, b.api(), request); code(err) != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}

	token := b.Secrets.TenantTokens[cluster.DefaultTenant]
	named := must(b.job.Register(b.ctx, client.Registration{Name: "a", Entrances: []string{"h0"}}))
	for _, c := range [][4]string{
		{"hello", "", "", `"ports":[{"first":8080,"last":8080}]`},
		{"hello", "guess", "", "bad_token"},
		{"register", "", `{"name":"a"}`, "bad_token"},
		{"register", token, `{"name":`, "bad_request"},
		{"tunnel", "", `{"ticket":"` + b.coflow.Ticket + `","host":"h1"}`, "no port"},
		{"tunnel", "", `{"onec":true}`, "unknown field"},
		{"register", token, `{"name":"a"}`, fmt.Sprintf(`"id":%d,"ticket"`, named.ID)},
		{"seal", token, fmt.Sprintf(`{"id":%d}`, named.ID), "{}"},
		{"register", token, `{"name":"a"}`, "coflow_closed"},
	} {
		request := must(http.NewRequestWithContext(b.ctx, http.MethodPost, "http://"+b.api()+"/v1/"+c[0], strings.NewReader(c[2])))
		if c[1] != "" {
			request.Header.Set("Authorization", "Bearer "+c[1])
		}
		answer := must(http.DefaultClient.Do(request))
		if body := string(must(io.ReadAll(answer.Body))); !strings.Contains(body, c[3]) {
			t.Errorf("%s %s gave %s, want %s", c[0], c[2], body, c[3])
		}
		answer.Body.Close()
	}
	b.finish()
}

func TestStalledRequestsAreDroppedAndSpareOpenTunnels(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	before := b.open(b.request())
	target := b.listen(allowedPort)
	var last net.Conn
	for range connlimit.MaxAnonymous + 10 {
		last = b.own(must(net.Dial("tcp", b.api())))
		must(io.WriteString(last, "POST /v1/hello HTTP/1.1\r\nHost: h0\r\nContent-Length: 2\r\n\r\n{"))
	}
	during := b.open(b.request())
	if !strings.Contains(b.log("h0"), "closed the oldest of too many connections") {
		t.Error("no connection was pushed out")
	}
	if _, err := io.Copy(io.Discard, last); err != nil {
		t.Error("the last was not dropped:", err)
	}
	b.connect(before, target)
	b.connect(during, target)
}

func TestOwnerThatLeavesTakesItsPortAlong(t *testing.T) {
	b := newTestbed(t)
	request := b.request()
	target := b.listen(allowedPort)
	request.Once = true
	once := b.open(request)
	left := b.open(b.request())
	b.connect(once, target)
	left.Close()
	for _, entrance := range []*tunnel.Tunnel{once, left} {
		for {
			if l, err := net.Listen("tcp", entrance.Address); err == nil {
				l.Close()
				break
			} else if b.ctx.Err() != nil {
				t.Fatal("the port is still taken:", err)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func TestAnotherUserCannotRide(t *testing.T) {
	testenv.Need(t, "curl")
	if os.Geteuid() != 0 {
		testenv.Missing(t, "only root can connect as another user")
	}
	b := newTestbed(t)
	go http.Serve(b.listen(allowedPort), http.NotFoundHandler())
	ride := func(entrance *tunnel.Tunnel) error {
		curl := exec.CommandContext(b.ctx, "curl", "--silent", "--noproxy", "*", "http://"+entrance.Address)
		curl.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		return curl.Run()
	}
	request := b.request()
	private := b.open(request)
	if err := ride(private); err == nil {
		t.Fatal("another user got through")
	}
	b.expect(private, tunnel.Refused, tunnel.WrongUser)
	if !strings.Contains(b.log("h0"), "user 65534 tried a tunnel of user 0") {
		t.Error("the refusal is not in the log")
	}

	request.AnyUser = true
	public := b.open(request)
	if err := ride(public); err != nil {
		t.Error(err)
	}
	b.expect(public, tunnel.Accepted, "")
}

func TestAFloodOfBadTicketsDoesNotFloodTheLog(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	began := time.Now()
	for range 500 {
		if _, err := tunnel.Open(b.ctx, b.api(), tunnel.Request{Ticket: "forged", Host: "h1", Port: allowedPort}); err == nil {
			t.Fatal("a forged ticket opened a tunnel")
		}
	}
	seconds := int(time.Since(began)/time.Second) + 2
	if lines := strings.Count(b.log("h0"), "refused a tunnel"); lines == 0 || lines > 10*seconds {
		t.Errorf("%d lines were logged within %d s", lines, seconds)
	}
}
