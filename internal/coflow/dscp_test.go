package coflow

import "testing"

func TestParseDSCP(t *testing.T) {
	for _, bad := range [][]int{{10}, {10, 8, 1}, {0, 8}, {10, 64}, {10, 264}, {-1, 8}} {
		if dscp, err := ParseDSCP(bad); err == nil {
			t.Errorf("%v was taken for %v", bad, dscp)
		}
	}
	for want, good := range map[DSCP][]int{{}: nil, UsualDSCP: {10, 8}, {1, 1}: {1, 1}} {
		if got, err := ParseDSCP(good); got != want || err != nil {
			t.Errorf("%v gave %v, %v", good, got, err)
		}
	}
}
