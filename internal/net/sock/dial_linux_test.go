package sock

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNeitherEndBeginsWithBBR(t *testing.T) {
	if usual, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control"); string(usual) != "bbr\n" {
		t.Skip("needs a kernel whose default is BBR")
	}
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dial := func() (net.Conn, error) { return Dial(t.Context(), "tcp", listener.Addr().String()) }
	for _, open := range []func() (net.Conn, error){dial, listener.Accept} {
		conn, err := open()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		var name string
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		_ = raw.Control(func(fd uintptr) { name, err = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
		if name != "cubic" && name != "reno" {
			t.Errorf("%v has %q: %v", conn.LocalAddr(), name, err)
		}
	}
}
