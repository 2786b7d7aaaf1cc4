package coflow

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestATicketListsItsFirstEntrancesAndNoOtherHost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		most := rapid.SampledFrom([]uint32{20, 16_000, uint32(AnyHost)}).Draw(t, "most")
		host := rapid.Map(rapid.Uint32Max(most), func(n uint32) Host { return Host(n) })
		hosts := rapid.SliceOfDistinct(host, rapid.ID).Draw(t, "hosts")
		slices.Sort(hosts)
		listed := ListEntrances(hosts...)
		for i, h := range hosts {
			if fits := i < 2 || i < 7 && most <= 16_000; fits && listed.Has(h) == (h == AnyHost) {
				t.Fatalf("%v is wrong about host %d", listed, h)
			}
		}
		if other := host.Draw(t, "other"); listed.Has(other) && !slices.Contains(hosts, other) {
			t.Fatalf("%v has host %d", listed, other)
		}
	})
}
