package agent

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestBriefAccountsCrowdOutNoOthers(t *testing.T) {
	var kept, inherited exitAccounts
	kept.add(ExitAccount{Forward: 1})
	const last = 3 * maxExitAccounts
	for id := coflow.FlowID(2); id <= last; id++ {
		kept.add(ExitAccount{Forward: id, Brief: true})
	}
	for e := range ledgerEntries(appendAccounts(nil, kept.save(false))) {
		inherited.add(e.Exits...)
	}
	for _, e := range []exitAccounts{kept, inherited} {
		if !e.concern(1) || !e.concern(last) || len(e.all()) != maxExitAccounts+1 {
			t.Errorf("of %d accounts, the first is kept: %v, and the last: %v", len(e.all()), e.concern(1), e.concern(last))
		}
	}
	if again := kept.save(false); len(again) > 0 {
		t.Errorf("%d accounts are saved twice", len(again))
	}
}
