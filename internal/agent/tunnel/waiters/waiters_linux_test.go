package waiters

import (
	"errors"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOnlyASocketThatNobodyAwaitsHasNone(t *testing.T) {
	if _, err := loaded(); os.Geteuid() != 0 && err != nil || errors.Is(err, os.ErrPermission) {
		testenv.Missing(t, err)
	}
	must(loaded())
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				t.Skip(err)
			}
			defer listener.Close()
			client, server := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept()).(*net.TCPConn)
			defer client.Close()
			local, peer := server.LocalAddr().(*net.TCPAddr).AddrPort(), server.RemoteAddr().(*net.TCPAddr).AddrPort()
			if None(local, peer) {
				t.Error("Go's epoll was missed")
			}
			if None(local, local) {
				t.Error("a connection that does not exist has no waiter")
			}
			var descriptor int
			must(0, must(server.SyscallConn()).Control(func(fd uintptr) { descriptor = must(syscall.Dup(int(fd))) }))
			defer syscall.Close(descriptor)
			must(0, errors.Join(server.Close(), syscall.SetNonblock(descriptor, false)))
			if !None(local, peer) {
				t.Error("a socket that is only held has a waiter")
			}
			go syscall.Read(descriptor, make([]byte, 1))
			for began := time.Now(); None(local, peer); time.Sleep(time.Millisecond) {
				if time.Since(began) > time.Minute {
					t.Fatal("a blocked read was missed")
				}
			}
		})
	}
}
