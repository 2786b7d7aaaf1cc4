package coordinator

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsShareAConfirmationButNeverOneThatBeganBeforeThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var began []time.Time
		c := leadershipChecks{confirm: func() error {
			began = append(began, time.Now())
			time.Sleep(100 * time.Millisecond)
			return nil
		}}
		var reads sync.WaitGroup
		for range 1000 {
			asked := time.Now()
			reads.Add(1)
			c.after(func(error) {
				defer reads.Done()
				if last := began[len(began)-1]; last.Before(asked) {
					t.Errorf("a read relied on a check from %v before it", asked.Sub(last))
				}
			})
			time.Sleep(time.Millisecond)
		}
		reads.Wait()
		if len(began) > 11 {
			t.Errorf("%d checks", len(began))
		}
	})
}
