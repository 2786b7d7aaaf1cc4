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
	s := newSocket(ours.(*net.TCPConn), ClientFailed, nil)
	if _, err := s.program(); err != nil {
		t.Skip("this kernel does not tell:", err)
	}

	_, err = s.Write([]byte("ab"))
	check(err)
	check(program.SetDeadline(time.Now().Add(time.Minute)))
	for i, want := range []bool{true, false} {
		_, err = program.Read(make([]byte, 1))
		check(err)
		if unread, _ := s.hasUnread(); unread != want {
			t.Errorf("bytes are unread: %t", !want)
		}
		if n, err := s.readSoFar(); n != uint64(i+1) || err != nil {
			t.Errorf("the program has read %d bytes, and is seen to have read %d: %v", i+1, n, err)
		}
	}
	s.written.Add(1)
	if n, _ := s.readSoFar(); n != 2 {
		t.Error("a byte that has not arrived counts as read")
	}
}
