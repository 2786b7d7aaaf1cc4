package inplace

import (
	"context"
	"io"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// An agent's probe port reads whatever comes, and answers each ProbeUnit with one byte. A claim on that port gets only
// ProbeCredit. So if a connection stops after that much, the gates are what stopped it, however fast the network is.
const (
	ProbeUnit   = 64 * coflow.KB
	ProbeCredit = 4 * ProbeUnit

	probeUnits = 16 // The port then hangs up, so that it is no sink for strangers.
	probeTime  = 15 * time.Second
)

func (s *Service) serveProbes(ctx context.Context) {
	host, _, _ := net.SplitHostPort(s.node.Self.Listen)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(int(s.node.InPlace.Probe()))))
	if err != nil {
		s.log.Warn("cannot answer other hosts' doctors; set in_place.probe_port to a free port", "error", err)
		return
	}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var probes sync.WaitGroup
	defer probes.Wait()
	limiter := connlimit.New(s.log)
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			clock.Pause(ctx, 100*time.Millisecond)
			continue
		}
		slot := limiter.Admit(conn)
		probes.Go(func() {
			defer slot.Release()
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			conn.SetDeadline(time.Now().Add(probeTime))
			_ = answerProbe(conn)
		})
	}
}

func answerProbe(conn net.Conn) error {
	for range probeUnits {
		_, err := io.CopyN(io.Discard, conn, int64(ProbeUnit))
		if err == nil {
			_, err = conn.Write([]byte{0})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
