package reach

import (
	"fmt"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestEachHostIsLinkedToAMajorityAndEachMemberToAnEvenPart(t *testing.T) {
	const hosts = 20_000
	var members []string
	for n := 1; n <= 7; n++ {
		members = append(members, fmt.Sprintf("10.0.0.%d:7401", n))
		load := map[string]int{}
		unlinked := Unlinked(hosts, n)
		for h := range coflow.Host(hosts) {
			links := Links(h, members, unlinked)
			if quorum := n/2 + 1; len(links)+quorum <= n {
				t.Fatalf("of %d members, a majority could leave out all of %v", n, links)
			}
			for _, m := range links {
				load[m]++
			}
		}
		even := float64(hosts*(n-unlinked)) / float64(n)
		for _, m := range members {
			if got := float64(load[m]); got < even*0.97 || got > even*1.03 {
				t.Errorf("of %d members, %s has %v hosts, and an even part is %v", n, m, got, even)
			}
		}
	}
	if Unlinked(LargeCluster, 5) != 0 {
		t.Error("a small cluster's agents leave members out")
	}
}
