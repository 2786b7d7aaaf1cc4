package inplace_test

import (
	"errors"
	"io"
	"os"
	"sync"
	"testing"
	"time"
)

// Most of so many connections have no standing grant, and a socket that is gone gives no credit.
func TestAnUnclaimedWriteToAPeerThatHasClosedFails(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	var pairs []pair
	for range 100 {
		p := b.connect(0, 1)
		b.transfer(p.client, p.server, 100)
		pairs = append(pairs, p)
	}
	var writers sync.WaitGroup
	for i, p := range pairs {
		closer, writer := p.server, p.client
		if i%2 == 0 {
			closer, writer = writer, closer
		}
		writers.Go(func() {
			closer.Close()
			must(io.ReadAll(writer))
			writer.SetDeadline(time.Now().Add(20 * time.Second))
			_, err := io.Copy(writer, noise())
			if errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error(err)
			}
		})
	}
	writers.Wait()
}
