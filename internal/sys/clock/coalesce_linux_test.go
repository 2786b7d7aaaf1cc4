package clock

import (
	"sync"
	"testing"
	"time"
)

func TestANapLastsItsTimeUnlessItsCoalescerIsClosed(t *testing.T) {
	c := NewCoalescer()
	for range 3 {
		began := time.Now()
		c.Nap(time.Millisecond)
		if took := time.Since(began); took < time.Millisecond {
			t.Errorf("a nap of 1ms took %v", took)
		}
	}
	var nappers sync.WaitGroup
	for range 100 {
		nappers.Go(func() { c.Nap(time.Hour) })
	}
	c.Close()
	nappers.Wait()
}
