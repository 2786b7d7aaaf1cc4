package machine

import "testing"

func TestSpellingsOfOneMachineAreEqual(t *testing.T) {
	for want, spellings := range map[string][]string{
		"fd09::11":   {"fd09::11", "FD09::11", "[fd09:0:0:0:0:0:0:11]", "fd09::0011%eth0", "[fd09::11%2]"},
		"10.0.0.1":   {"10.0.0.1", "::ffff:10.0.0.1", "[::FFFF:a00:1]"},
		"node1.rack": {"node1.rack", "NODE1.Rack", "node1.rack."},
	} {
		for _, spelling := range spellings {
			if got := Canonical(spelling); got != want {
				t.Errorf("%s is %s, want %s", spelling, got, want)
			}
		}
	}
	if got := WithPort("[FD09:0::11]:7403"); got != "[fd09::11]:7403" {
		t.Errorf("got %s", got)
	}
}
