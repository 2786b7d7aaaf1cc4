package tunnel

import (
	"net"
	"testing"
	"time"
)

func TestBytesAreUnreadUntilTheProgramTakesThem(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	program, err := net.Dial("tcp", listener.Addr().String())
	check(err)
	defer program.Close()
	ours, err := listener.Accept()
	check(err)
	defer ours.Close()
	from := program.LocalAddr().(*net.TCPAddr).AddrPort()
	to := program.RemoteAddr().(*net.TCPAddr).AddrPort()
	if _, err := lookUp(from, to); err != nil {
		t.Skip("this kernel does not tell:", err)
	}

	_, err = ours.Write([]byte("ab"))
	check(err)
	check(program.SetDeadline(time.Now().Add(time.Minute)))
	for _, want := range []bool{true, false} {
		_, err = program.Read(make([]byte, 1))
		check(err)
		if hasUnread(from, to) != want {
			t.Errorf("bytes are unread: %t", !want)
		}
		if hasYetToRead(from, to, 1) || hasYetToRead(from, to, 2) != want {
			t.Errorf("with a byte left (%t), the program's position is wrong", want)
		}
	}
	if !hasYetToRead(from, to, 3) {
		t.Error("a byte that has not arrived counts as read")
	}
}
