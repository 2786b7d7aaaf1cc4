package spark

import (
	"strconv"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// YE1. The fetch goes where a dead executor's would, once a stranger has taken its port. Both have a block of that name.
func TestNoApplicationGetsAnothersBlock(t *testing.T) {
	eachVersion(t, func(t *testing.T, version string) {
		r := start(t, version, cluster.Options{Hosts: 2}, nil)
		ours := r.submit("ours", r.Plugin(tenant))
		portOf := func(app *App) int { return must(strconv.Atoi(r.run(app, Job{Name: "store_a_block"})))(r) }
		if size := r.run(ours, Job{"fetch_from", portOf(ours), 0}); size == "0" {
			t.Error("the application's own block is empty")
		}
		stranger := r.submit("stranger", nil)
		if got, err := ours.Run(r.ctx, Job{"fetch_from", portOf(stranger), 0}); err == nil || !strings.Contains(err.Error(), "another application has its port") {
			t.Errorf("the fetch gives %q and %v", got.Value, err)
		}
	})
}
