package inplace

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A receiver counts only bytes that grants have announced, and a starved coflow gets few. The bytes that its connections have sent with a head
// start would be missing from that count for many seconds, and would delay its completion.
// So the sending agent has such bytes granted ahead of all others, once they are overdue. They have passed both ports
// already, and the grants let nothing more out.

// Bytes are overdue between one and two of these periods after they were sent.
const catchUpPeriod = 150 * time.Millisecond

// arrears are the bytes that a connection has sent and has not been granted, by age.
type arrears struct {
	checkAt coflow.Time
	recent  int // These had been sent by the last check.
	overdue int // These had been sent by the check before.
}

func (a *arrears) repay(n int) {
	a.recent = max(a.recent-n, 0)
	a.overdue = max(a.overdue-n, 0)
}

// checkArrears ages the arrears, and asks for those that are overdue. Each visit calls it.
func (c *connection) checkArrears(st clamp.State) {
	now := c.service.locked.Now()
	if now >= c.arrears.checkAt {
		ungranted := clamp.Earlier(st.Sent, st.Written).Since(c.granted)
		if st.Sent.Since(st.Written) >= 0 { // What is still requested has left at the floor, and the flow cannot end without it.
			ungranted = max(ungranted, c.requested.Since(c.granted))
		}
		c.arrears = arrears{checkAt: now + catchUpPeriod, recent: ungranted, overdue: min(c.arrears.recent, ungranted)}
		c.askUrgently()
	}
	if st.Sent.Since(c.granted) > 0 || c.arrears.recent > 0 {
		c.visitAt(c.arrears.checkAt)
	}
}

// askUrgently asks for what is overdue, and for the rest of a turn, on the oldest flow that has bytes to be granted.
func (c *connection) askUrgently() {
	locked := c.service.locked
	missing := c.missingFromTurn(c.State())
	for _, cl := range c.claims {
		n := missing
		if cl.isJudged() { // A standing coflow has no count to keep right.
			n = max(n, c.arrears.overdue)
		}
		if s := cl.sender; n > 0 && s != nil && s.flow != nil && s.ready > s.granted {
			locked.Core().CatchUp(locked.Now(), s.flow.out, coflow.Bytes(n))
			return
		}
	}
}
