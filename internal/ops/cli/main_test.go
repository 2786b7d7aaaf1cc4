package cli

import (
	"os"
	"testing"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	os.Exit(m.Run())
}
