package consensus

import "testing"

// D96. Each member writes the first roster from its own configuration, so two logs may list a member differently.
func TestAnEmptyMemberIsNotDisplacedByAnotherSpellingOfItsAddress(t *testing.T) {
	listing := func(name, address string) Answer {
		return Answer{
			Status: Status{Member: Member{Name: name}, Last: Position{Term: 2, Index: 9}},
			Latest: Roster{Index: genesis.Index, Voters: []Member{{Name: "c0"}, {Name: "c1"}, {Name: "c2", Address: address}}},
		}
	}
	heard := []Answer{listing("c0", "host2:1"), listing("c1", "10.0.0.2:1")}
	for _, c := range []struct {
		own, calledAt string
		displaced     bool
	}{
		{own: "10.0.0.2:1"},
		{own: "third-spelling:1", calledAt: "10.0.0.2:1"},
		{own: "10.0.0.9:1", calledAt: "10.0.0.9:1", displaced: true},
	} {
		self := Member{Name: "c2", Address: c.own}
		n := New(0, Config{Self: self, Members: []Member{{Name: "c0"}, {Name: "c1"}, self}}, Disk{})
		n.guard.calledAt[c.calledAt] = true
		if err := n.checkDisplaced(n.describe(), heard); (err != nil) != c.displaced {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
