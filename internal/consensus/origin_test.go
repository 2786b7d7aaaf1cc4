package consensus

import "testing"

// An earlier life had three members, and the present one has five. Two disks of the earlier one are back.
func TestTwoOldDisksOutnumberNoLifeWhoseVotersHaveYetToAnswer(t *testing.T) {
	five := []Member{{Name: "c0"}, {Name: "c1"}, {Name: "c2"}, {Name: "c3"}, {Name: "c4"}}
	const earlier, present Origin = 2, 3
	var all []Answer
	for i, m := range five {
		status := Status{Member: m, Origin: present, Members: five, Last: Position{Term: 2, Index: 9}}
		if i < 2 {
			status.Origin, status.Members = earlier, five[:3]
		}
		all = append(all, Answer{Status: status})
	}
	if prevails(earlier, all[:3]) {
		t.Error("the earlier life goes on before c3 and c4 have answered")
	}
	if !prevails(present, all) {
		t.Error("the present life does not go on once they have")
	}
}
