package runbench

import (
	"reflect"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

func TestACutBreaksOnlyThePathsThatCrossIt(t *testing.T) {
	got := must(ParseCut("1-2@20s+10s", 5)).effects(time.Second, 5)
	want := []record.Fault{
		{Name: "cut", Effect: record.AgentCut, Start: 21 * time.Second, End: 31 * time.Second, Hosts: []coflow.Host{1, 2}},
		{Name: "cut", Effect: record.PathBroken, Start: 21 * time.Second, End: 31 * time.Second, Hosts: []coflow.Host{1, 2}, Peers: []coflow.Host{0, 3, 4}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	for _, bad := range []string{"", "1@1s+1s", "1-2", "1-2@1s", "-1-2@1s+1s", "2-1@1s+1s", "3-5@1s+1s", "0-4@1s+1s"} {
		if cut, err := ParseCut(bad, 5); err == nil {
			t.Errorf("%q passed for %+v", bad, cut)
		}
	}
}
