package client

import (
	"io"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// libraryConn returns an idle connection of HTTP/2 that no agent watches, and tells how its server's stream has ended.
func libraryConn(t *testing.T, server net.Listener) (*Conn, <-chan error) {
	near, err := net.DialTCP("tcp", nil, server.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	far, err := server.Accept()
	if err != nil {
		t.Fatal(err)
	}
	end := make(chan error, 1)
	go func() {
		defer far.Close()
		_, err := io.Copy(io.Discard, far)
		end <- err
	}()
	_ = near.SetLinger(0)
	conn := &Conn{TCPConn: near, tcpMethods: near, library: true, framed: true}
	conn.scope = &Scope{ctx: t.Context(), open: map[*Conn]struct{}{conn: {}}, unjudged: map[*Conn]struct{}{conn: {}}}
	return conn, end
}

// net/http writes TLS's closing message, or a frame of HTTP/2, after its caller has its answer.
func TestAWriteThatALibraryBeginsAsItsJobReturnsBreaksNothing(t *testing.T) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	for round := range 30 {
		conn, end := libraryConn(t, server)
		began := make(chan struct{})
		go func() {
			close(began)
			for err := error(nil); err == nil; {
				_, err = conn.Write([]byte("a frame"))
				for rested := time.Now(); time.Since(rested) < 10*time.Microsecond; {
					runtime.Gosched()
				}
			}
		}()
		<-began
		for range 20 {
			conn.scope.review()
		}
		if round%2 == 0 {
			_ = conn.Close()
		}
		err, read := conn.scope.finish(), <-end
		if err != nil || read != nil {
			t.Fatalf("in round %d the block gave %v, and the server read to %v", round, err, read)
		}
	}
}

// gRPC puts several window updates into one write, and may do so after its last read.
func TestABatchOfWindowUpdatesIsNoRequest(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZE9", Symptom: "with a request unanswered"}) {
		return
	}
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	conn, end := libraryConn(t, server)
	const windowUpdate = "\x00\x00\x04\x08\x00" + "\x00\x00\x00\x00" + "\x00\x01\x00\x00" // 64 KB more for the whole connection
	if _, err := io.WriteString(conn, strings.Repeat(windowUpdate, 12)); err != nil {
		t.Fatal(err)
	}
	if err, read := conn.Close(), <-end; err != nil || read != nil {
		t.Errorf("closing it gave %v, and the server read to %v", err, read)
	}
}
