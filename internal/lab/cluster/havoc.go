package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// Havoc injects one random fault after another until enough reports true, and counts them. It spares all but the first hosts.
func (c *Cluster) Havoc(ctx context.Context, random *rand.Rand, kinds []fault.Kind, hosts int, enough func() bool) (map[fault.Kind]int, error) {
	injected := map[fault.Kind]int{}
	pause := func(most time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(most)))) }
	for pause(5 * time.Second); !enough() && ctx.Err() == nil; pause(5 * time.Second) {
		kind := kinds[random.IntN(len(kinds))]
		undo, err := c.Inject(ctx, kind, random.IntN(hosts))
		if err == nil {
			pause(4 * time.Second)
			err = undo()
		}
		if err != nil {
			return injected, fmt.Errorf("%s: %w", kind, err)
		}
		injected[kind]++
	}
	return injected, nil
}
