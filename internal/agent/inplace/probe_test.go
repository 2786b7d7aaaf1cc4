package inplace

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// X54
func TestSilentStrangersKeepNoDoctorFromTheProbePort(t *testing.T) {
	s := &Service{node: &config.Node[config.Host]{Cluster: new(config.Cluster)}, log: slog.New(slog.DiscardHandler)}
	free, err := net.Listen("tcp", "127.74.5.1:0")
	if err != nil {
		t.Skip(err) // Only Linux has all of 127/8.
	}
	free.Close()
	s.node.Self.Listen = free.Addr().String()
	s.node.InPlace.ProbePort = uint16(free.Addr().(*net.TCPAddr).Port)
	go s.serveProbes(t.Context())
	var last net.Conn
	for open, began := 0, time.Now(); open < 50; {
		if last, err = net.Dial("tcp", s.node.Self.Listen); err == nil {
			defer last.Close()
			open++
		} else if time.Since(began) > probeTime {
			t.Fatal(err)
		}
	}
	last.SetDeadline(time.Now().Add(probeTime * 2 / 3))
	last.Write(make([]byte, ProbeUnit))
	if _, err := last.Read(make([]byte, 1)); err != nil {
		t.Error(err)
	}
}
