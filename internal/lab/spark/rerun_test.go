package spark

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// E3. Only the newest Spark lets a standalone application choose its ID.
func TestARerunUnderTheSameIDInheritsNoEnding(t *testing.T) {
	r := start(t, newest, cluster.Options{Hosts: 3}, Conf{"spark.master.useAppNameAsAppId.enabled": "true"})
	first := r.submit("again", r.Plugin(tenant))
	if _, err := first.Run(r.ctx, Job{"doomed", 10_000, 4}); err == nil {
		t.Fatal("the job has succeeded")
	}
	cancelled := r.lastCoflow()
	r.expectEnd(cancelled, client.Cancelled)
	if !strings.HasPrefix(cancelled.Name, "spark/again/again") {
		t.Fatal("the application did not get its name as its ID:", cancelled.Name)
	}
	first.Close()
	for host := range r.Workers {
		r.await("the removal of the first run's files", func() bool { return os.RemoveAll(filepath.Join(r.dir(host), "again")) == nil })
	}

	_, err := r.submit("again", r.Plugin(tenant)).Run(r.ctx, Job{"doomed", 10_000, 4})
	if r.lastCoflow().ID == cancelled.ID {
		t.Errorf("the second run's stage got no coflow of its own: %v", err)
	}
}
