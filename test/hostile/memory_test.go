//go:build linux

package hostile

import (
	"bytes"
	"compress/gzip"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// This also checks how a stalled flow ends. It is off because it is too slow for every run. Turn it on after a change to
// time-outs. No gain was measured. See journal/decisions/quick-tests.md.
var long = flag.Bool("long", false, "watch a stalled flow until it fails")

const framing = "shufflefair-calls-1"

// appendCall appends a request in the Go client's framing. Headers are names and values in turn.
func appendCall(b []byte, id uint64, path string, body []byte, headers ...string) []byte {
	field := func(b []byte, n protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(b, n, protowire.BytesType), value)
	}
	call := field(protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.VarintType), id), 2, []byte(path))
	for headers = append([]string{"Content-Type", "application/proto"}, headers...); len(headers) > 0; headers = headers[2:] {
		call = field(call, 4, field(field(nil, 1, []byte(headers[0])), 2, []byte(headers[1])))
	}
	call = field(call, 5, body)
	return append(append(binary.BigEndian.AppendUint32(b, uint32(len(call))), 1), call...)
}

func appendH2Frame(b []byte, kind, flags byte, stream uint32, body []byte) []byte {
	b = append(b, byte(len(body)>>16), byte(len(body)>>8), byte(len(body)), kind, flags)
	return append(binary.BigEndian.AppendUint32(b, stream), body...)
}

// X2. A stranger tells an HTTP/2 connection that it has no room for answers, and asks for the dashboard 8,000 times.
func TestAnswersThatAStrangerHasNoRoomForAreBounded(t *testing.T) {
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	const settings, headers, endStreamAndHeaders = 4, 1, 5
	attack := appendH2Frame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), settings, 0, 0, []byte{0, 4, 0, 0, 0, 0}) // an initial window of 0
	for stream := range uint32(8000) {
		attack = appendH2Frame(attack, headers, endStreamAndHeaders, 2*stream+1, []byte{0x82, 0x87, 0x84}) // GET https /
	}
	connections := besiege(t, s.MemberPID(0), 30, func(int) {
		conn := s.toAPI(0, "h2")
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		_, _ = conn.Write(attack)
		time.Sleep(500 * time.Millisecond)
	})
	t.Logf("the stranger sent %d kB on %d connections", connections*len(attack)/1000, connections)
	s.register("ann")
}

// X3. A stranger watches the leader in the Go client's framing, with a header of a megabyte on each call.
func TestHeadersInTheClientsFramingAreBounded(t *testing.T) {
	for name, size := range map[string]int{"control": 1000, "attack": 1_000_000} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 1, 100*coflow.Mbps)
			seen, err := client.Service(s.Admin.As(""), apiv1.NewCoflowServiceClient).WatchLeader(t.Context(), &apiv1.WatchLeaderRequest{})
			check(t, err)
			body, err := proto.Marshal(&apiv1.WatchLeaderRequest{Known: seen.Leadership})
			check(t, err)
			conn, padding := s.toAPI(0, framing), strings.Repeat("x", size)
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			besiege(t, s.MemberPID(0), 4000, func(i int) {
				_, _ = conn.Write(appendCall(nil, uint64(i+1), apiv1.CoflowServiceWatchLeaderProcedure, body, "Padding", padding))
			})
			s.register("ann")
		})
	}
}

func zipped(text []byte) []byte {
	var out bytes.Buffer
	w, _ := gzip.NewWriterLevel(&out, gzip.BestCompression)
	_, _ = w.Write(text)
	_ = w.Close()
	return out.Bytes()
}

// toTunnelAPI connects with little room for what it is sent.
func (s site) toTunnelAPI(host int) net.Conn {
	api, err := s.TunnelAPI(host)
	check(s.t, err)
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 536)
		})
	}}
	conn, err := dialer.Dial("tcp", api)
	check(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	return conn
}

// toPool opens a pool whose owner reads nothing.
func (s site) toPool(host int) net.Conn {
	conn := s.toTunnelAPI(host)
	_, err := io.WriteString(conn, "POST /v1/pool HTTP/1.1\r\nHost: agent\r\nConnection: Upgrade\r\nUpgrade: shufflefair-pool\r\n\r\n")
	check(s.t, err)
	return conn
}

// X4. Bob orders connections to a host that does not exist, on one pool, and never reads the refusals.
func TestRefusalsThatAPoolsOwnerDoesNotReadAreBounded(t *testing.T) {
	for name, nowhere := range map[string]string{"short name": "!", "long name": strings.Repeat("!", 15_000)} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 2, 100*coflow.Mbps)
			conn, ticket := s.toPool(0), s.register("bob", "h0").Ticket
			besiege(t, s.AgentPID(0), 3000, func(i int) {
				_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
				for id := range 200 {
					_, _ = fmt.Fprintf(conn, `{"op":"open","id":%d,"ticket":%q,"host":"%s","port":7337}`+"\n", 1+200*i+id, ticket, nowhere)
				}
			})
		})
	}
}

// X10. A stranger asks for renewals with a certificate of its own making, whose name is a megabyte long.
func TestAStrangerCannotFillTheLog(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(t, err)
	cert, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{Subject: pkix.Name{CommonName: strings.Repeat("\x01", 1_000_000)}}, &x509.Certificate{}, key.Public(), key)
	check(t, err)
	request, err := proto.Marshal(&apiv1.RenewRequest{Certificate: cert})
	check(t, err)
	conn, body, sent := s.toAPI(0, framing), zipped(request), 0
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	for i := range uint64(30) {
		n, _ := conn.Write(appendCall(nil, i+1, apiv1.EnrolmentServiceRenewProcedure, body, "Content-Encoding", "gzip"))
		sent += n
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(time.Second)
	if logged := len(s.logOf(s.Layout.Coordinator("c0"))); logged > 1_000_000 {
		t.Errorf("%d kB from a stranger in 3 s left %d MB in the coordinator's log", sent/1000, logged/1e6)
	}
}

// X4, with no ticket. Any user of the host opens pools, orders claims, and never reads the refusals.
func TestRefusalsThatAStrangersPoolsDoNotReadAreBounded(t *testing.T) {
	s := newSite(t, 1, 2, 100*coflow.Mbps)
	orders := bytes.Repeat([]byte(`{"op":"claim","id":1,"local":"127.0.0.1:1","remote":"127.0.0.1:1"}`+"\n"), 30_000)
	besiege(t, s.AgentPID(0), 1000, func(int) {
		conn := s.toPool(0)
		go func() { _, _ = conn.Write(orders) }()
		time.Sleep(20 * time.Millisecond)
	})
}

// X5. Each of bob's compressed seals is 1 kB on the wire, and holds half a million empty ranges.
func TestCompressedRequestsOfATenantAreBounded(t *testing.T) {
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	conn, body := s.toAPI(0, framing), zipped(bytes.Repeat([]byte{0x1a, 0}, 500_000))
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	besiege(t, s.MemberPID(0), 2000, func(i int) {
		_, _ = conn.Write(appendCall(nil, uint64(i+1), apiv1.CoflowServiceSealProcedure, body,
			"Authorization", "Bearer "+s.Secrets.TenantTokens["bob"], "Content-Encoding", "gzip"))
	})
	_, err := s.Inject(t.Context(), fault.KillMember, 0) // or it would go on growing
	check(t, err)
}

// X12. Bob keeps within every limit: he fills his queue, and seals each coflow with 4,096 flows that do not touch.
func TestSealsOfOneTenantAreBounded(t *testing.T) {
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	var ids []client.FlowID
	for i := range client.FlowID(4096) {
		ids = append(ids, 1<<62+2*i)
	}
	bob, seal := s.Client("bob", 0), client.Flows(ids...)
	besiege(t, s.MemberPID(0), 4600, func(int) {
		if cf, err := bob.TryRegister(t.Context(), client.Registration{}); err == nil {
			_, _ = bob.Seal(t.Context(), cf.ID, seal)
		}
	})
}

// As X5, with no compression: half a million empty ranges take forty times their size once they are decoded.
func TestRequestsThatSwellWhenDecodedAreBounded(t *testing.T) {
	for name, headers := range map[string][]string{"fast path": nil, "handler": {"Padding", "x"}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 1, 100*coflow.Mbps)
			body, headers := bytes.Repeat([]byte{0x1a, 0}, 500_000), append([]string{"Authorization", "Bearer " + s.Secrets.TenantTokens["bob"]}, headers...)
			call := appendCall(nil, 1, apiv1.CoflowServiceSealProcedure, body, headers...)
			besiege(t, s.MemberPID(0), 200, func(int) {
				conn := s.toAPI(0, framing)
				go func() { _, _ = conn.Write(call) }()
				time.Sleep(5 * time.Millisecond)
			})
			s.register("ann")
		})
	}
}

// As X2, in the Go client's framing. Each of bob's lists is just too short to count as a long answer, and he reads none.
func TestAnswersThatATenantDoesNotReadAreBounded(t *testing.T) {
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	var calls []byte
	for id := range uint64(3000) {
		calls = appendCall(calls, id+1, apiv1.CoflowServiceListProcedure, nil, "Authorization", "Bearer "+s.Secrets.TenantTokens["bob"])
	}
	for i := range 60 {
		_, err := s.Client("bob", 0).TryRegister(t.Context(), client.Registration{Name: fmt.Sprintf("%0190d", i)})
		check(t, err)
	}
	besiege(t, s.MemberPID(0), 40, func(int) {
		_, _ = s.toAPI(0, framing).Write(calls)
		time.Sleep(200 * time.Millisecond)
	})
	s.register("ann")
}

// As X10, with no compression, which is now refused before the certificate is read. The name is as long as a stranger's may be.
func TestAStrangersUncompressedRenewalsCannotFillTheLog(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(t, err)
	cert, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{Subject: pkix.Name{CommonName: strings.Repeat("\x01", 30_000)}}, &x509.Certificate{}, key.Public(), key)
	check(t, err)
	enrolment := client.Service(s.Admin.As(""), apiv1.NewEnrolmentServiceClient)
	const renewals = 20
	for range renewals {
		if _, err := enrolment.Renew(t.Context(), &apiv1.RenewRequest{Certificate: cert}); connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Fatalf("the renewal ended with %.200v", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(time.Second)
	if logged := len(s.logOf(s.Layout.Coordinator("c0"))); logged > renewals*30_000 {
		t.Errorf("%d renewals of 30 kB left %d kB in the coordinator's log", renewals, logged/1000)
	}
}

// X25. Bob tells one agent that it has delivered two million flows, whose IDs are far apart.
func TestSparseFlowsOfOneTenantAreBounded(t *testing.T) {
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	conn, tickets := s.toAgent(0), [...]string{s.register("bob").Ticket, s.register("bob").Ticket}
	const batch = 10_000
	besiege(t, s.MemberPID(0), 200, func(i int) {
		var claims []byte
		for flow := range uint64(batch) {
			claims = local{op: wire.OpReconfirm, flow: (uint64(i)*batch + flow) << 8, ticket: tickets[i%2]}.appendTo(claims)
		}
		_ = conn.SetWriteDeadline(time.Now().Add(10 * time.Second))
		_, _ = conn.Write(claims)
	})
}

// L3. By docs/operations.md the leader of 1,000 hosts needs 900 MB, or twice its live data if that is more, and not four times.
// The first 2.6 million flows are about 250 MB, and more during a snapshot, so for those it is 900 MB.
func TestALargeClustersLeaderKeepsToItsMemory(t *testing.T) {
	const hosts, running, documentedMB, batch, batches, withinBudget = 1000, 2, 900, 10_000, 200, 260
	t.Setenv("GODEBUG", "gctrace=1") // Each collection logs what is live.
	s := newSite(t, 1, running, 100*coflow.Mbps)
	for i := running; i < hosts; i++ {
		_, err := s.Admin.Admin().PutHost(t.Context(), &apiv1.PutHostRequest{Name: cluster.HostName(i), Address: new(fmt.Sprint("127.0.0.1:", i))})
		check(t, err)
	}
	restart, err := s.Inject(t.Context(), fault.KillMember, 0) // Its next term begins with all of them.
	check(t, err)
	check(t, restart())
	var sizes []int // after each batch
	for host, tenant := range [running]string{"ann", "bob"} {
		conn, tickets := s.toAgent(host), [...]string{s.register(tenant).Ticket, s.register(tenant).Ticket}
		for i := range uint64(batches) {
			var claims []byte
			for flow := range uint64(batch) {
				claims = local{op: wire.OpReconfirm, flow: (i*batch + flow) << 8, ticket: tickets[i%2]}.appendTo(claims)
			}
			_, err := conn.Write(claims)
			check(t, err)
			sizes = append(sizes, megabytes(s.MemberPID(0)))
		}
	}
	time.Sleep(time.Second) // A collection may be under way.
	live := 0
	for _, match := range regexp.MustCompile(`->(\d+) MB, \d+ MB goal`).FindAllStringSubmatch(s.logOf(s.Layout.Coordinator("c0")), -1) {
		mebibytes, _ := strconv.Atoi(match[1])
		live = max(live, mebibytes<<20/1e6)
	}
	early, most := slices.Max(sizes[:withinBudget]), slices.Max(sizes)
	t.Logf("the leader grew to %d MB, and then to %d MB with up to %d MB live", early, most, live)
	if early > documentedMB || most > max(documentedMB, 2*live) {
		t.Error("that is more than the documents say")
	}
}

// X82. Bob asks a follower for long lists, and has no room for the answers.
func TestForwardedAnswersThatATenantDoesNotReadAreBounded(t *testing.T) {
	s := newSite(t, 3, 1, 100*coflow.Mbps)
	var making errgroup.Group
	making.SetLimit(50)
	for i := range 1000 {
		making.Go(func() error {
			cf, err := s.Client("bob", 0).TryRegister(t.Context(), client.Registration{Name: fmt.Sprintf("%0250d", i)})
			if err == nil {
				_, err = s.Client("bob", 0).Cancel(t.Context(), cf.ID, strings.Repeat("x", 500))
			}
			return err
		})
	}
	check(t, making.Wait())
	leader, err := s.Leader(t.Context())
	check(t, err)
	follower := (leader + 1) % 3
	const data, headers, settings, endStream, endHeaders = 0, 1, 4, 1, 4
	path, token := apiv1.CoflowServiceListProcedure, "Bearer "+s.Secrets.TenantTokens["bob"]
	// POST, https, the path, the content's type and the token
	head := fmt.Appendf(nil, "\x83\x87\x04%c%s\x0f\x10\x11application/proto\x0f\x08%c%s", len(path), path, len(token), token)
	body, err := proto.Marshal(&apiv1.ListRequest{Limit: 1000})
	check(t, err)
	conn := s.toAPI(follower, "h2")
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	_, err = conn.Write(appendH2Frame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), settings, 0, 0, []byte{0, 4, 0, 0, 0, 0})) // an initial window of 0
	check(t, err)
	besiege(t, s.MemberPID(follower), 1200, func(i int) {
		stream := uint32(2*i + 1)
		_, _ = conn.Write(appendH2Frame(appendH2Frame(nil, headers, endHeaders, stream, head), data, endStream, stream, body))
		time.Sleep(5 * time.Millisecond)
	})
	s.register("ann")
}

// X87. A stranger sends calls in the Go client's framing as fast as he can, on many connections.
func TestCallsThatComeFasterThanTheyAreRefusedAreBounded(t *testing.T) {
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	var calls []byte
	for id := range uint64(30_000) {
		calls = appendCall(calls, id+1, apiv1.CoflowServiceListProcedure, nil)
	}
	var conns []net.Conn
	for range 300 {
		conn := s.toAPI(0, framing)
		check(t, conn.(*tls.Conn).Handshake())
		conns = append(conns, conn)
	}
	for _, conn := range conns {
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		go func() { _, _ = conn.Write(calls) }()
	}
	besiege(t, s.MemberPID(0), 30, func(int) { time.Sleep(100 * time.Millisecond) })
	if !t.Failed() {
		s.register("ann")
	}
}

// X89. A stranger asks for the dashboard 8,000 times on each of a thousand connections at once, and reads the answers.
// One wave may be lucky, so he sends twelve.
func TestRequestsOnManyHTTP2ConnectionsAtOnceAreBounded(t *testing.T) {
	testenv.Long(t)
	t.Setenv("GOMAXPROCS", "2") // for the nodes
	s := newSite(t, 1, 1, 100*coflow.Mbps)
	const settings, headers, endStreamAndHeaders = 4, 1, 5
	attack := appendH2Frame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), settings, 0, 0, nil)
	for stream := range uint32(8000) {
		attack = appendH2Frame(attack, headers, endStreamAndHeaders, 2*stream+1, []byte{0x82, 0x87, 0x84}) // GET https /
	}
	for wave := 0; wave < 12 && !t.Failed(); wave++ {
		var conns []net.Conn
		for range 1000 {
			conn := s.toAPI(0, "h2")
			check(t, conn.(*tls.Conn).Handshake())
			conns = append(conns, conn)
		}
		for _, conn := range conns {
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			go func() { _, _ = conn.Write(attack) }()
		}
		besiege(t, s.MemberPID(0), 30, func(int) { time.Sleep(100 * time.Millisecond) })
		for _, conn := range conns {
			conn.(*tls.Conn).NetConn().Close()
		}
	}
}
