package demo

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	os.Exit(m.Run())
}

func TestAShortDemoRunsToItsEnd(t *testing.T) {
	var out strings.Builder
	if err := Run(t.Context(), &out, time.Second); err != nil || !strings.Contains(out.String(), "Every byte arrived") {
		t.Errorf("%v, after:\n%s", err, &out)
	}
}
