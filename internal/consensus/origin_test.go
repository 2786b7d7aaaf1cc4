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

func TestAnEmptyMemberChoosesBetweenLivesOnlyIfNeitherHoldsAnything(t *testing.T) {
	three := []Member{{Name: "c0"}, {Name: "c1"}, {Name: "c2"}}
	for last, want := range map[Position]Origin{genesis: 2, {Term: 2, Index: 2}: 0} {
		heard := []Answer{
			{Status: Status{Member: three[0], Origin: 3, Members: three, Last: last}},
			{Status: Status{Member: three[1], Origin: 2, Members: three, Last: genesis}},
		}
		if got, _ := new(Node).chooseOrigin(Answer{Status: Status{Member: three[2]}}, heard); got != want {
			t.Errorf("with a log up to %v it chose the life %v, want %v", last, got, want)
		}
	}
}
