package e2e

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Releases before 0.2.0 state no protocols, and skip what they do not know. These tests play their parts.
// test/releases/mixed.sh does the same with their real binaries.

// Such a client names no writer, so a second one could continue the first one's flow with another file.
func TestAClientBefore020OpensNoFlow(t *testing.T) {
	t.Parallel()
	const version, opSend, headerSize = 4, 1, 74
	s := newSite(t)
	cf := s.register(t, "ann")
	send := make([]byte, headerSize)
	send[0], send[1] = version, opSend
	binary.LittleEndian.PutUint16(send[8:], uint16(len(cf.Ticket)))
	binary.LittleEndian.PutUint16(send[10:], uint16(len("h1")))
	binary.LittleEndian.PutUint64(send[14:], 1) // the stream
	binary.LittleEndian.PutUint64(send[22:], uint64(cf.ID))
	conn, err := net.Dial("unix", s.Socket(0))
	check(t, err)
	defer conn.Close()
	check(t, conn.SetDeadline(time.Now().Add(patience)))
	_, err = conn.Write(append(send, cf.Ticket+"h1"...))
	check(t, err)

	// That client reads a whole header, and names the mismatch if the first byte is not its version.
	answer := make([]byte, headerSize)
	_, err = io.ReadFull(conn, answer)
	check(t, err)
	if answer[0] == version {
		t.Error("the agent answers in the version of 0.1.0")
	}
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the agent has kept the connection")
	}
}

// An earlierLeader states no protocols.
type earlierLeader struct {
	apiv1.UnimplementedCoflowServiceHandler
}

func (earlierLeader) WatchLeader(ctx context.Context, r *apiv1.WatchLeaderRequest) (*apiv1.WatchLeaderResponse, error) {
	if r.Known != nil {
		<-ctx.Done()
	}
	return &apiv1.WatchLeaderResponse{Leadership: &apiv1.Leadership{Member: "c0", Leader: "c0", Leading: true, Term: 1}}, nil
}

func TestCommandsGiveNoOrderToACoordinatorBefore020(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	security := s.node(t, s.Layout.Coordinator("c0")).APITLS()
	security.NextProtos = append(security.NextProtos, rpc.Protocol)
	ip, _, _ := net.SplitHostPort(s.Config.Coordinators[0].API)
	listener, err := tls.Listen("tcp", net.JoinHostPort(ip, "0"), security)
	check(t, err)
	defer listener.Close()
	frames := budget.NewPool(1<<20, 0)
	limits := rpc.Limits{MaxFrame: apiv1.MaxRequest, Claim: func() budget.Claim { return frames.Claim(nil) }}
	var orders atomic.Int64
	_, watching := apiv1.NewCoflowServiceHandler(earlierLeader{})
	mux := http.NewServeMux()
	mux.Handle(apiv1.CoflowServiceWatchLeaderProcedure, watching)
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { // It agrees to anything.
		orders.Add(1)
		w.Header().Set("Content-Type", "application/proto")
	})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go rpc.Serve(t.Context(), conn, func(*wire.Call, rpc.Answer) (func(), bool) { return nil, false }, mux, limits)
		}
	}()
	way := " --coordinators " + listener.Addr().String() + " --ca " + s.Layout.CA() + " --token-file " + s.Layout.AdminToken()
	for _, line := range []string{"token create --admin --valid-for 1s", "settings --mode observe", "host drain h* --wait", "host remove h1 h2"} {
		run(t, line+way).expect(t, 1, "upgrade the coordinator")
	}
	if orders.Load() > 0 {
		t.Errorf("it was given %d orders", orders.Load())
	}
}

// Such an agent calls a connection finished whose bytes nobody has read.
func TestNoClientUsesTheTunnelsOfAnAgentBefore020(t *testing.T) {
	t.Parallel()
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"host": "h0"}`)
	}))
	defer agent.Close()
	address := strings.TrimPrefix(agent.URL, "http://")
	socket := filepath.Join(t.TempDir(), "agent.sock")
	check(t, os.WriteFile(socket+".tunnel-api", []byte(address), 0o600))

	anyTicket := socket + ".tunnel-api"
	run(t, "forward h1:8080 --ticket-file "+anyTicket+" --agent "+socket).expect(t, 1, "upgrade the agent")

	job, err := client.New(client.Config{Agent: socket})
	check(t, err)
	defer job.Close()
	if _, err := job.Coflow(t.Context(), "", func(*client.Scope) error { return nil }); !errors.Is(err, compat.ErrIncompatible) {
		t.Errorf("Go's Coflow gave %v", err)
	}

	testenv.Need(t, "python3")
	python := exec.CommandContext(t.Context(), "python3", "-B", "-c", "import shufflefair, sys\nwith shufflefair.Client(token='any', agent=sys.argv[1]).coflow(): pass", address)
	python.Env = append(os.Environ(), "PYTHONPATH=../../python")
	if out, _ := python.CombinedOutput(); !strings.Contains(string(out), "upgrade the agent") {
		t.Errorf("Python's coflow gave:\n%s", out)
	}
}
