package agent

import (
	"testing"
	"time"
)

// V2. An agent that is seconds behind with its work still sends, and its peers' new connections must not fail.
func TestOnlyASilentAgentIsGivenUpOn(t *testing.T) {
	t.Parallel()
	const patience = 3 * time.Second
	b := newTestbed(t, 3)
	answered := make(chan struct{})
	await := func(peer int) <-chan bool {
		result := make(chan bool, 1)
		go func() { result <- b.agents[0].AwaitAnswer(b.ctx, b.agents[peer].Host(), answered, patience) }()
		return result
	}
	from, to := b.client(1), b.client(0)
	b.transfer(from, to, "h0", 0, 1)
	busy, silent := await(1), await(2)
	for id, began := 1, time.Now(); len(silent) == 0 || time.Since(began) < 3*patience/2; id++ {
		b.transfer(from, to, "h0", id, 1)
		time.Sleep(20 * time.Millisecond)
	}
	close(answered)
	if <-silent || !<-busy {
		t.Error("the wait must end for the silent agent, and go on for the busy one")
	}
}
