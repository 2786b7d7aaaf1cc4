package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// RA5
func TestADepartureIsReadUntilALaterRunHasWritten(t *testing.T) {
	cfg := Config{Cluster: "test", Name: "c0", Dir: t.TempDir(), Logger: slog.Default()}
	left := time.Unix(1_800_000_000, 5)
	stopping := &Replica{cfg: cfg, node: consensus.New(0, consensus.Config{}, consensus.Disk{}), ctx: t.Context()}
	stopping.saveDeparture(&consensus.HardState{Witnesses: []Member{{Name: "c1.example"}, {Name: "c2"}}, Left: left})
	for run, want := range []string{"c1.example, c2", "c1.example, c2", ""} {
		dir, disk, err := openDirectory(cfg)
		if err != nil {
			t.Fatal(err)
		}
		if got := consensus.Names(disk.State.Witnesses); got != want || want != "" && !disk.State.Left.Equal(left) {
			t.Errorf("run %d has %+v", run, disk.State)
		}
		if run == 1 {
			if err := dir.dropDeparture(); err != nil {
				t.Fatal(err)
			}
		}
		if err := dir.close(); err != nil {
			t.Fatal(err)
		}
	}
}
