package clamp

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestDestroyingAConnectionThatHasGoneLeavesItsListener(t *testing.T) {
	if !isPrivileged() {
		testenv.Missing(t, errors.New("destroying a socket needs root"))
	}
	var plain net.ListenConfig
	plain.SetMultipathTCP(false)
	listener, err := plain.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	accept := func() net.Conn {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		server, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { server.Close() })
		return server
	}
	server := accept()
	tuple := Tuple{Local: netip.MustParseAddrPort(server.LocalAddr().String()), Peer: netip.MustParseAddrPort(server.RemoteAddr().String())}
	if err := errors.Join(destroy(tuple, 0), destroy(tuple, 0), server.SetDeadline(time.Now().Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNABORTED) {
		t.Errorf("the destroyed connection's read gave %v", err)
	}
	accept()
}

// test/kernels runs this on older kernels, whose verifiers are stricter.
func TestTheVerifierAcceptsEveryProgram(t *testing.T) {
	if !isPrivileged() {
		testenv.Missing(t, errors.New("loading a program needs root"))
	}
	spec, err := loadBpf()
	if err != nil {
		t.Fatal(err)
	}
	dropGentleHoldIfUnsupported(spec)
	for _, m := range spec.Maps {
		m.Pinning = ebpf.PinNone
	}
	loaded, err := ebpf.NewCollection(spec)
	if refusal, is := errors.AsType[*ebpf.VerifierError](err); is {
		t.Logf("%-40v", refusal) // the end of the verifier's log
	}
	if err != nil {
		t.Fatal(err)
	}
	loaded.Close()
}
