package tunnel_test

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A dial must meet the moment for which a closing port drops SYNs, so there are many ports.
func TestADialWhileItsPortClosesLeavesNoDoubt(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "RG2", Symptom: "has dropped a segment", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	b.serveSink()
	for met := false; !met; {
		entrance := b.open(b.request())
		var clients sync.WaitGroup
		go entrance.Shut()
		for {
			began := time.Now()
			conn, err := net.Dial("tcp", entrance.Address)
			if err != nil {
				met = errors.Is(err, syscall.ECONNREFUSED) && time.Since(began) > 900*time.Millisecond // Its SYN was repeated.
				break
			}
			clients.Go(func() {
				defer conn.Close()
				conn.(*net.TCPConn).CloseWrite()
				io.ReadAll(conn)
			})
			time.Sleep(time.Millisecond)
		}
		clients.Wait()
		for _, err := entrance.Next(); err == nil; _, err = entrance.Next() {
		}
	}
	b.sealEntrance()
	b.expectEnd(allRead)
}
