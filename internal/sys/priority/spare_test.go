package priority

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

func TestASpareThreadRunsOnlyWhileItIsWanted(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var saving sync.WaitGroup
	defer saving.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	saving.Go(func() { SaveThreads(ctx, 1) })
	for _, want := range []func(){WantSpareThread, WantThreads} {
		for runtime.GOMAXPROCS(0) != 1 && clock.Pause(ctx, time.Millisecond) {
		}
		for runtime.GOMAXPROCS(0) != 2 && clock.Pause(ctx, time.Millisecond) {
			want()
		}
	}
	if ctx.Err() != nil {
		t.Error("the number of threads did not follow the need for them")
	}
}
