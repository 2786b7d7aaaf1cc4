//go:build linux

package hostile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// tunnel connects from h0 to a server that serve has started, and returns that server's name.
func (s site) tunnel(ticket, host string, port int) (conn net.Conn, server string, err error) {
	api, err := s.TunnelAPI(0)
	check(s.t, err)
	answer, err := http.Post("http://"+api+"/v1/tunnel", "application/json", strings.NewReader(fmt.Sprintf(`{"ticket":%q,"host":%q,"port":%d}`, ticket, host, port)))
	check(s.t, err)
	s.t.Cleanup(func() { answer.Body.Close() })
	var event struct {
		Event, Host, Message string
		Port                 int
	}
	if err := json.NewDecoder(answer.Body).Decode(&event); err != nil || event.Event != "listening" {
		return nil, "", fmt.Errorf("refused: %s", event.Message)
	}
	conn = s.dial("tcp", fmt.Sprint(event.Host, ":", event.Port))
	name := make([]byte, 16)
	_ = conn.SetDeadline(time.Now().Add(15 * time.Second))
	_, err = io.ReadFull(conn, name)
	return conn, strings.TrimSpace(string(name)), err
}

// echo returns how many of n bytes came back.
func echo(conn net.Conn, n int) int64 {
	_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
	go func() { _, _ = conn.Write(make([]byte, n)) }()
	back, _ := io.CopyN(io.Discard, conn, int64(n))
	return back
}

// X8a. A thief uses a leaked token once. The operator then does all that docs/security.md says.
func TestALeakedTokenLeavesNothingBehindOnceRevoked(t *testing.T) {
	t.Parallel()
	s, port := newSite(t, 1, 2, 100*coflow.Mbps), serverPort
	s.serve("server", s.TunnelTarget(1), port)
	leaked := s.admin("token create --tenant ann")
	ticket, err := s.Admin.As(leaked).StandingTicket(t.Context())
	check(t, err)
	s.admin("token create --tenant ann")
	s.admin("token revoke " + trust.HashToken(leaked).ID())
	if made, err := s.Admin.List(t.Context(), client.Filter{}); err != nil || len(made) > 0 {
		t.Fatalf("there is something to cancel: %v, %v", made, err)
	}
	time.Sleep(3 * time.Second)
	if conn, _, err := s.tunnel(ticket, "h1", port); err == nil {
		t.Errorf("3 s after the revocation the thief opened a new tunnel as ann, and moved %d bytes each way", echo(conn, 5_000_000))
	}
}

// X8b. Bob has a tunnel on his standing ticket when he is removed.
func TestARemovedTenantsTunnelEnds(t *testing.T) {
	t.Parallel()
	s, port := newSite(t, 1, 2, 100*coflow.Mbps), serverPort
	s.serve("server", s.TunnelTarget(1), port)
	ticket, err := s.Client("bob", 0).StandingTicket(t.Context())
	check(t, err)
	conn, _, err := s.tunnel(ticket, "h1", port)
	check(t, err)
	s.admin("tenant remove bob")
	time.Sleep(10 * time.Second)
	if _, _, err := s.tunnel(ticket, "h1", port); err == nil {
		t.Error("a removed tenant opened a new tunnel")
	}
	if n := echo(conn, 5_000_000); n > 0 {
		t.Errorf("10 s after his removal, bob moved %d bytes each way", n)
	}
}

// X8c. The operator cancels a coflow whose ticket has leaked. The thief waits until the agents have forgotten it.
func TestACancelledCoflowsTicketMovesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2, 1000*coflow.Mbps)
	cf, from, to := s.register("ann"), s.Client("bob", 0), s.Client("bob", 1)
	_, err := transfer(t.Context(), from, to, cf.Ticket, 0, "h1", 1000)
	check(t, err)
	s.admin(fmt.Sprint("cancel ", cf.ID))
	for round := range uint64(3) {
		time.Sleep(7 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		if n, err := transfer(ctx, from, to, cf.Ticket, 1+round, "h1", 5_000_000); n > 0 {
			t.Errorf("%d s after the cancellation its ticket delivered %d bytes, and the reader ended with error %v", 7*(round+1), n, err)
		}
		cancel()
	}
}

// readAnswer returns the ID and the body of the next answer in the Go client's framing.
func readAnswer(conn net.Conn) (id uint64, body []byte, err error) {
	var head [5]byte
	if _, err := io.ReadFull(conn, head[:]); err != nil {
		return 0, nil, err
	}
	call := make([]byte, int(head[1])<<16|int(head[2])<<8|int(head[3]))
	if _, err := io.ReadFull(conn, call); err != nil {
		return 0, nil, err
	}
	for len(call) > 0 {
		number, kind, n := protowire.ConsumeTag(call)
		call = call[n:]
		if number == 1 {
			id, _ = protowire.ConsumeVarint(call)
		} else if number == 5 {
			body, _ = protowire.ConsumeBytes(call)
		}
		call = call[protowire.ConsumeFieldValue(number, kind, call):]
	}
	return id, body, nil
}

// X9. Bob may have 2 active coflows. He sends each provisional registration just behind one that raises his generation,
// so that it is promised and then turned down. He redeems all the promises afterwards.
func TestProvisionalTicketsDoNotEscapeAdmission(t *testing.T) {
	s := newSite(t, 3, 2, 100*coflow.Mbps)
	s.admin("tenant set bob --max-active 2")
	s.admin("settings --active 100")
	leader, err := s.Leader(t.Context())
	check(t, err)
	conn := s.toAPI(leader, framing)
	call := func(b []byte, id uint64, request *apiv1.RegisterRequest) []byte {
		body, err := proto.Marshal(request)
		check(t, err)
		return appendCall(b, id, apiv1.CoflowServiceRegisterProcedure, body, "Authorization", "Bearer "+s.Secrets.TenantTokens["bob"])
	}
	bob, tickets := client.Service(s.Client("bob", 0), apiv1.NewCoflowServiceClient), map[string]string{}
	for generation := uint64(1); generation <= 300; generation++ {
		name := fmt.Sprint("c", generation)
		_, err := conn.Write(call(call(nil, 1, &apiv1.RegisterRequest{Name: "fence", Generation: generation + 1}),
			2, &apiv1.RegisterRequest{Name: name, Generation: generation, Provisional: true}))
		check(t, err)
		for range 2 {
			id, body, err := readAnswer(conn)
			check(t, err)
			if answer := new(apiv1.RegisterResponse); id == 2 && proto.Unmarshal(body, answer) == nil && answer.GetCoflow().GetProvisional() {
				tickets[name] = answer.Coflow.Ticket
			}
		}
		time.Sleep(5 * time.Millisecond)
		if won, err := bob.Get(t.Context(), &apiv1.GetRequest{Name: name}); err == nil { // it overtook the fence
			_, _ = bob.Cancel(t.Context(), &apiv1.CancelRequest{Id: won.Coflow.Id})
		}
	}
	for name, ticket := range tickets {
		_, _ = bob.Register(t.Context(), &apiv1.RegisterRequest{Name: name, ProvisionalTicket: ticket})
	}
	active, err := s.Admin.List(t.Context(), client.Filter{Tenant: "bob", States: []client.State{client.Active}})
	check(t, err)
	hers, err := s.Client("ann", 0).TryRegister(t.Context(), client.Registration{})
	check(t, err)
	if len(active) > 2 || hers.State != client.Active {
		t.Errorf("with no failover, bob has %d active coflows; his limit is 2 and the cluster's 100. Ann's first coflow is %v", len(active), hers.State)
	}
}

// As X8a, with a tunnel that is open already. One that ann opened with another token must go on.
func TestARevokedTokensTunnelEndsAndNoOther(t *testing.T) {
	t.Parallel()
	s, port := newSite(t, 1, 2, 100*coflow.Mbps), serverPort
	s.serve("server", s.TunnelTarget(1), port)
	open := func(c *client.Client) net.Conn {
		ticket, err := c.StandingTicket(t.Context())
		check(t, err)
		conn, _, err := s.tunnel(ticket, "h1", port)
		check(t, err)
		return conn
	}
	leaked := s.admin("token create --tenant ann")
	his, hers := open(s.Admin.As(leaked)), open(s.Client("ann", 0))
	s.admin("token revoke " + trust.HashToken(leaked).ID())
	eventually(t, func() error {
		if echo(his, 1000) > 0 {
			return errors.New("the thief's tunnel still carries bytes")
		}
		return nil
	})
	if n := echo(hers, 1000); n != 1000 {
		t.Errorf("ann's own tunnel carried %d bytes of 1000", n)
	}
}

// X13. As X8c, on hosts that had not heard of the coflow before it was cancelled.
func TestACancelledCoflowsTicketMovesNothingOnOtherHosts(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2, 1000*coflow.Mbps)
	cf := s.register("ann")
	s.admin(fmt.Sprint("cancel ", cf.ID))
	time.Sleep(3 * time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if n, _ := transfer(ctx, s.Client("bob", 0), s.Client("bob", 1), cf.Ticket, 0, "h1", 5_000_000); n > 0 {
		t.Errorf("3 s after the cancellation its ticket delivered %d bytes", n)
	}
}

// As X13, after the nodes that knew of the cancellation have restarted. An older coflow of ann's must still be served.
func TestACancelledCoflowsTicketMovesNothingAfterRestarts(t *testing.T) {
	for name, kill := range map[string]fault.Kind{"agents": fault.KillAgent, "leader": fault.KillMember} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1, 1, 1000*coflow.Mbps)
			older, cf := s.register("ann"), s.register("ann")
			_, err := s.Client("ann", 0).Cancel(t.Context(), cf.ID, "")
			check(t, err)
			restart, err := s.Inject(t.Context(), kill, 0)
			check(t, err)
			check(t, restart())
			s.register("bob")
			time.Sleep(3 * time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if n, _ := transfer(ctx, s.Client("bob", 0), s.Client("bob", 0), cf.Ticket, 0, "h0", 5_000_000); n > 0 {
				t.Errorf("its ticket delivered %d bytes", n)
			}
			_, err = transfer(ctx, s.Client("ann", 0), s.Client("ann", 0), older.Ticket, 0, "h0", 5_000_000)
			check(t, err)
		})
	}
}
