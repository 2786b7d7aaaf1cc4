package results

import (
	"fmt"
	"testing"
)

func TestStoreKeepsEveryRepeatOfTheNewestCommit(t *testing.T) {
	for kind, want := range map[string]string{Emulated: "fair:2 default:3 default:4 default:5 ", Simulated: "fair:2 default:4 default:5 "} {
		root := t.TempDir()
		for i, run := range []Run{
			{Variant: "default", Commit: "old", Seed: 1},
			{Variant: "fair", Commit: "old", Seed: 1},
			{Variant: "default", Commit: "new", Seed: 1},
			{Variant: "default", Commit: "new", Seed: 1},
			{Variant: "default", Commit: "new", Seed: 2},
		} {
			run.Kind = kind
			run.Figures = map[string]float64{"order": float64(i + 1)}
			if err := Store(root, run); err != nil {
				t.Fatal(err)
			}
		}
		runs, err := Load(root, kind)
		got := ""
		for _, run := range runs {
			got += fmt.Sprint(run.Variant, ":", run.Figures["order"], " ")
		}
		if err != nil || got != want {
			t.Errorf("%s: kept %q (%v), want %q", kind, got, err, want)
		}
	}
}
