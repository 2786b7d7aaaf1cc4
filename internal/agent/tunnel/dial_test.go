package tunnel

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// answerWithLoopback answers one DNS query, of type A or AAAA, with that family's loopback address.
func answerWithLoopback(conn net.Conn) {
	defer conn.Close()
	var size uint16
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	}
	query := make([]byte, size)
	if _, err := io.ReadFull(conn, query); err != nil {
		return
	}
	const headerSize, typeAAAA = 12, 28
	nameEnd := headerSize
	for query[nameEnd] != 0 {
		nameEnd += 1 + int(query[nameEnd])
	}
	question := query[headerSize : nameEnd+5] // the name, its type and its class
	address := net.IP{127, 0, 0, 1}
	if query[nameEnd+2] == typeAAAA {
		address = net.IPv6loopback
	}
	reply := append([]byte{query[0], query[1], 0x84, 0, 0, 1, 0, 1, 0, 0, 0, 0}, question...) // one question, one answer
	reply = append(reply, question...)
	reply = append(reply, 0, 0, 0, 60, 0, byte(len(address))) // its time to live, and its size
	reply = append(reply, address...)
	conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}

// dialBothFamilies dials a name that has an address of each family. Every attempt calls connect in place of the kernel.
func dialBothFamilies(t *testing.T, connect func() error) {
	resolver := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go answerWithLoopback(far)
		return near, nil
	}}
	var tried atomic.Bool
	dialer := &net.Dialer{Resolver: resolver, Control: func(string, string, syscall.RawConn) error {
		tried.Store(true)
		return connect()
	}}
	if _, err := dialInTurn(t.Context(), dialer, "exit.test.", 7337); !tried.Load() {
		t.Fatal(err)
	}
}

// K131. Go's usual dialer tries the other family after 300 ms, and resets the loser even if it has connected.
func TestAnExitDialsOneAddressOfANameAtATime(t *testing.T) {
	t.Parallel()
	var dialling atomic.Int32
	dialBothFamilies(t, func() error {
		if dialling.Add(1) > 1 {
			t.Error("two addresses were dialled at once")
		}
		defer dialling.Add(-1)
		time.Sleep(600 * time.Millisecond)
		return syscall.ECONNREFUSED
	})
}

// K150
func TestAnExitTriesNoOtherAddressAfterAReset(t *testing.T) {
	t.Parallel()
	var attempts atomic.Int32
	dialBothFamilies(t, func() error {
		attempts.Add(1)
		return syscall.ECONNRESET
	})
	if attempts.Load() > 1 {
		t.Error("the server was dialled again")
	}
}
