package linkbench

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// A request asks a server for bytes of the noise.
type request struct {
	From, Size int64
	Last       bool // The server then closes the connection.
}

// noiseFile holds one period of the noise. A server sends from it without a copy, as a shuffle service does.
var noiseFile = sync.OnceValues(func() (*os.File, error) {
	file, err := os.CreateTemp("", "shufflefair-noise-")
	if err != nil {
		return nil, err
	}
	_, err = file.Write(noise())
	return file, errors.Join(err, os.Remove(file.Name()))
})

// serveFetches resets its connections once the server is closed. It reports no errors, since the clients notice what is missing.
func serveFetches(server net.Listener) {
	serving, stop := context.WithCancel(context.Background())
	defer stop()
	for {
		conn, err := server.Accept()
		if err != nil {
			return
		}
		go func() {
			defer context.AfterFunc(serving, func() { reset(conn) })()
			for r := new(request); !r.Last; {
				if binary.Read(conn, binary.BigEndian, r) != nil || sendNoise(conn.(syscall.Conn), r.From, r.From+r.Size) != nil {
					reset(conn)
					return
				}
			}
			conn.Close()
		}()
	}
}

func sendNoise(conn syscall.Conn, from, to int64) error {
	file, err := noiseFile()
	if err != nil {
		return err
	}
	socket, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	source := int(file.Fd())
	closed := socket.Write(func(fd uintptr) (done bool) {
		for err = nil; from < to && (err == nil || err == unix.EINTR); {
			var n int
			n, err = unix.Sendfile(int(fd), source, new(from%period), int(min(to-from, period-from%period)))
			from += int64(max(n, 0))
		}
		return err != unix.EAGAIN
	})
	return cmp.Or(closed, err)
}

// A fetcher is a client's connection. Each of its fetches goes on in the noise where the last has ended.
type fetcher struct {
	conn   net.Conn
	offset int
}

// newFetcher connects until ctx ends.
func newFetcher(ctx context.Context, dial dialer) (*fetcher, error) {
	conn, err := dial()
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { reset(conn) })
	return &fetcher{conn: conn, offset: rand.IntN(period)}, nil
}

func (f *fetcher) fetch(size int, total *atomic.Int64) error {
	if err := binary.Write(f.conn, binary.BigEndian, request{From: int64(f.offset), Size: int64(size)}); err != nil {
		return err
	}
	got, err := consume(io.LimitReader(f.conn, int64(size)), f.offset, total)
	f.offset += got
	if err == nil && got < size {
		return io.ErrUnexpectedEOF
	}
	return err
}

// keepBusy returns only when the connection fails. Sizes of fetches are log-uniform.
func (f *fetcher) keepBusy(fetching bool, total *atomic.Int64) (err error) {
	for err == nil {
		size := math.MaxInt / 2
		if fetching {
			size = int(loneFetchSize * math.Pow(smallSize/loneFetchSize, rand.Float64()))
		}
		err = f.fetch(size, total)
	}
	return err
}
