package inplace

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const slowPort = 20 * coflow.Mbps

// T154. Each connection is granted a probe in two pieces, and a little more later, and sends nothing. TCP's timer takes 200 ms.
func TestACrowdsGrantsAreCertainOnlyWhileTCPsTimerIsDue(t *testing.T) {
	const crowd, part, whole = 50, 2048, 9216
	const usableAt, timer = time.Hour, 200 * time.Millisecond
	grants := map[coflow.Time]int{usableAt - time.Second: part / 2, usableAt: part / 2, usableAt + 150*time.Millisecond: 100}
	for _, side := range []coflow.Side{coflow.Egress, coflow.Ingress} {
		var port wireAccount
		var each wireCount
		unused := 0
		for now := usableAt - time.Second; now < usableAt+time.Second; now += sweepPeriod {
			if n := grants[now]; n > 0 {
				each.noteGrant(side, now, unused, part)
				unused += n
				port.lead -= coflow.Bytes(crowd * n)
			}
			var demand wireDemand
			for range crowd {
				demand.add(demandOf(-unused, part, whole, each.isDue(int(side), now)), 1)
			}
			room, certain := port.sweep(demand, 0, slowPort)
			age, burst := now-usableAt, coflow.Bytes(crowd*unused)
			isComing := age >= timer-capacityWindow-sweepPeriod && age <= timer+capacityWindow
			if isComing && (certain != burst || room < burst) {
				t.Fatalf("%v, at %v: %d bytes are about to leave, and of %d that are kept %d are certain", side, age, burst, room, certain)
			}
			if (age < capacityWindow/2 || age >= persistPatience) && certain != 0 {
				t.Fatalf("%v, at %v: %d bytes are kept from the slice, and none is about to leave", side, age, certain)
			}
		}
	}
}

// T154
func TestBytesThatHavePassedAndHeadStartsAreCertain(t *testing.T) {
	const passed, headStarts = 50_000, 7000
	port := wireAccount{}
	port.sweep(wireDemand{}, headStarts, slowPort)
	port.lead += passed
	for age := time.Duration(0); age < 2*capacityWindow; age += sweepPeriod {
		want := coflow.Bytes(headStarts)
		if age < capacityWindow {
			want += passed
		}
		if room, certain := port.sweep(wireDemand{}, headStarts, slowPort); room != want || certain != want {
			t.Fatalf("%v after the bytes passed, %d are kept and %d certain, want %d", age, room, certain, want)
		}
	}
}

// Room that grew with the backlog made a port carry less than arrived, so the backlog never drained.
func TestWaitingConnectionsKeepLittleOfAPort(t *testing.T) {
	const crowd, remainder, part, whole = 1000, 1000, 2048, 9216
	var demand wireDemand
	for range crowd {
		demand.add(demandOf(-remainder, part, whole, false), 1)
	}
	if room, _ := new(wireAccount).sweep(demand, 0, slowPort); room > slowPort.Over(capacityWindow)/50 {
		t.Errorf("%d bytes of each %d are kept for grants that TCP cannot use", room, slowPort.Over(capacityWindow))
	}
}
