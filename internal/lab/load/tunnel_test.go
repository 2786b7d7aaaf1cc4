package load

import (
	"bytes"
	"net"
	"syscall"
	"testing"
)

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(p []byte) (int, error) { return w(p) }

func TestAReaderNotesBytesBeforeItsSocketLosesThem(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	sent := bytes.Repeat([]byte("0123456789"), 10_000)
	go func() {
		defer sender.Close()
		_, _ = sender.Write(sent) // A failure shows as missing bytes.
	}()
	conn, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	socket, err := conn.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var got []byte
	err = receiveAll(t.Context(), conn, writerFunc(func(noted []byte) (int, error) {
		got = append(got, noted...)
		return len(noted), socket.Control(func(fd uintptr) {
			held := make([]byte, len(noted))
			if _, _, err := syscall.Recvfrom(int(fd), held, syscall.MSG_PEEK); err != nil || !bytes.Equal(held, noted) {
				t.Errorf("the socket no longer holds the bytes below %d: %v", len(got), err)
			}
		})
	}))
	if err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes arrived: %v", len(got), len(sent), err)
	}
}
