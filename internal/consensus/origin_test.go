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

func TestAnOldDiskWhoseLifeCannotGoOnCountsAsEmpty(t *testing.T) {
	five := []Member{{Name: "c0"}, {Name: "c1"}, {Name: "c2"}, {Name: "c3"}, {Name: "c4"}}
	heard := []Answer{{Status: Status{Member: five[0], Origin: 2, Members: five[:3]}}}
	for _, m := range five[1:4] {
		heard = append(heard, Answer{Status: Status{Member: m, Origin: 3, Members: five}})
	}
	if answerOf(within(3, "c4", heard), "c0") == nil {
		t.Error("c4 waits for c0, whose other voters have gone on to the present life")
	}
}

// The member has a disk of an earlier life of three, and its memo is of the present life of five.
func TestAMemoOfAnotherLifeCountsWhateverItsIndex(t *testing.T) {
	five := []Member{{Name: "c0"}, {Name: "c1"}, {Name: "c2"}, {Name: "c3"}, {Name: "c4"}}
	roster := Roster{Index: 97, Voters: five[:3]}
	disk := Disk{Snapshot: Snapshot{Position: Position{Term: 2, Index: 97}, Roster: roster, Origin: 2}}
	n := New(0, Config{Self: five[0], Members: five[:3], Memo: Memo{Index: 13, Origin: 3, Voters: five}}, disk)
	self := n.describe()
	other := self
	other.Member = five[1]
	if n.checkGrowth(self, []Answer{other, {Status: Status{Member: five[2]}}}, horizon{}) == nil {
		t.Error("it goes on without having heard from c3 and c4")
	}
}

// D97. A backup of another life has been restored on c0. The memo of c1 names c2, which is gone for good.
func TestAnEmptyMemberJoinsALeaderWhateverLifeItsMemoIsOf(t *testing.T) {
	three := []Member{{Name: "c0"}, {Name: "c1"}, {Name: "c2"}}
	n := New(0, Config{Self: three[1], Members: three[:2], Memo: Memo{Index: 13, Origin: 3, Voters: three}}, Disk{})
	restored := Answer{Status: Status{Member: three[0], Origin: 2, Members: three[:1], Last: Position{Term: 5, Index: 97}}}
	restored.Latest = Roster{Index: 97, Voters: three[:1]}
	if n.checkGrowth(n.describe(), []Answer{restored}, horizon{}) == nil {
		t.Error("it follows a disk of another life that does not lead, without having heard from c2")
	}
	restored.CaughtUp, restored.Role = true, Leader
	if err := n.checkGrowth(n.describe(), []Answer{restored}, horizon{}); err != nil {
		t.Error(err)
	}
}

// D101. As above, but c1 has kept its disk, and the operator has run recover on c0.
func TestAMemberJoinsARefoundedClusterWhateverLifeItsMemoIsOf(t *testing.T) {
	three := []Member{{Name: "c0"}, {Name: "c1"}, {Name: "c2"}}
	disk := Disk{Snapshot: Snapshot{Position: Position{Term: 2, Index: 90}, Roster: Roster{Index: 80, Voters: three}, Origin: 2}}
	n := New(0, Config{Self: three[1], Members: three[:2], Memo: Memo{Index: 13, Origin: 3, Voters: three}}, disk)
	leader := Answer{Status: Status{Member: three[0], Origin: 2, Members: three[:1], Last: Position{Term: 5, Index: 97}, CaughtUp: true, Role: Leader}}
	leader.Latest = Roster{Index: 97, Voters: three[:1]}
	if n.checkGrowth(n.describe(), []Answer{leader}, horizon{}) == nil {
		t.Error("it follows another life than its memo's on nobody's word, without having heard from c2")
	}
	leader.Refounded = true
	if err := n.checkGrowth(n.describe(), []Answer{leader}, horizon{}); err != nil {
		t.Error(err)
	}
}

// D110.
func TestAMemberJoinsARefoundedClusterWhoseLeaderHasRestarted(t *testing.T) {
	three := []Member{{Name: "c0"}, {Name: "c1"}, {Name: "c2"}}
	disk := Disk{Snapshot: Snapshot{Position: Position{Term: 2, Index: 90}, Roster: Roster{Index: 80, Voters: three}, Origin: 2}}
	n := New(0, Config{Self: three[1], Members: three[:2], Memo: Memo{Index: 13, Origin: 3, Voters: three}}, disk)
	// In its second run, the leader's answer no longer says that it was recovered.
	leader := Answer{Status: Status{Member: three[0], Origin: 2, Members: three[:1], Last: Position{Term: 6, Index: 98}, CaughtUp: true, Role: Leader}}
	leader.Latest = Roster{Index: 97, Voters: three[:1]}
	if n.checkGrowth(n.describe(), []Answer{leader}, horizon{}) == nil {
		t.Error("it follows another life than its memo's on nobody's word, without having heard from c2")
	}
	leader.Last.Index++ // The operator runs 'member add'.
	leader.Latest = Roster{Index: 99, Voters: three[:1], Learners: three[1:2]}
	if err := n.checkGrowth(n.describe(), []Answer{leader}, horizon{}); err != nil {
		t.Error(err)
	}
}
