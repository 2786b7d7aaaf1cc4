//go:build linux

package main

import (
	"fmt"
	"strings"

	"github.com/shufflefair/shufflefair/client"
)

// A job that seals before its connections have ended has no word to give.
var withoutWord, withWord = client.Seal{Tunnels: true}, client.Seal{Tunnels: true, Received: true}

// allRead says whether a coflow in this state lacks nothing but its job's word.
func allRead(state string) bool { return isUnverified(state) && !strings.Contains(state, doubt) }

func isUnverified(state string) bool {
	return strings.HasPrefix(state, "unverified ") && strings.Contains(state, noWord)
}

// unreadLastByte seals a coflow whose reader rests before its last byte, and notes it if the coflow does not wait.
// After a restart of one of its agents it may end sooner, or with a doubt. The connection must always go on to its end.
func (c *cluster) unreadLastByte(name string, f flow, restarted ...*node) {
	f.Size, f.Reader, f.Dawdle = 20000, "last", 4*sec
	cf := c.registerFor(f.Via, "small", name)
	send, recv := c.move(cf, 0, 0, f)
	recv.await(f.Size - 1)
	sleep(300 * ms)
	c.restart(restarted...)
	ended, err := c.clients["small"].SealAndWait(soon(20), cf.ID, withoutWord)
	had, state := recv.bytes(), c.stateOf(cf)
	c.say("%s: the coflow is %v (%v) when the reader has %d of %d bytes; then writer %q, reader %q", name, ended.State, err, had, f.Size, send.outcome(10), recv.outcome(10))
	if err == nil || !isUnverified(state) || len(restarted) == 0 && (!allRead(state) || had < f.Size) {
		c.note("complete_after_ack", "%s: the coflow is %s when the reader has %d of %d bytes", name, state, had, f.Size)
	}
	if send.outcome(1) != "ok" || recv.outcome(1) != "ok" || recv.bytes() != f.Size {
		c.note("exactly_once", "%s: the connection did not outlive its coflow's seal", name)
	}
}

func halfClosed(via string) func(*cluster) {
	return func(c *cluster) {
		for _, f := range []flow{{}, {Pull: true}, {Half: true}, {Half: true, Pull: true}} {
			f.Src, f.Dst, f.Via = 0, 1, via
			c.unreadLastByte(fmt.Sprintf("%s, pulled %v, half-closed %v", via, f.Pull, f.Half), f)
		}
	}
}

func restartBeforeLastByte(c *cluster) {
	for _, half := range []bool{false, true} {
		for h := range 2 {
			c.unreadLastByte(fmt.Sprintf("half-closed %v, and h%d's agent restarts", half, h), flow{Src: 0, Dst: 1, Via: inPlace, Half: half}, c.agents[h])
		}
	}
}

// closedWhileDead lets claimed connections end while the agent of their writer (h0) or of their reader (h3) is dead.
func closedWhileDead(c *cluster) {
	jobs := c.clients["small"]
	var all []client.Coflow
	var ends []*task
	for i := range 16 {
		src := 2 * (i % 2)
		for _, f := range []flow{{}, {Pull: true}, {Half: true}, {Half: true, Pull: true}} {
			f.Src, f.Dst, f.Via, f.Size, f.Reader, f.Dawdle = src, src+1, inPlace, 20000, "last", 3*sec
			cf := c.registerFor(f.Via, "small", fmt.Sprintf("%d: h%d to h%d, pulled %v, half-closed %v", i, f.Src, f.Dst, f.Pull, f.Half))
			send, recv := c.move(cf, 0, 0, f)
			recv.await(f.Size - 1)
			must(jobs.Seal(soon(5), cf.ID, withoutWord))
			all, ends = append(all, cf), append(ends, send, recv)
		}
	}
	kill(c.agents[0], c.agents[3])
	for _, t := range ends {
		if outcome := t.outcome(10); outcome != "ok" {
			c.note("exactly_once", "a connection in place did not survive an agent's death: %s", outcome)
		}
	}
	c.start(c.agents[0])
	c.start(c.agents[3])
	c.say("%d connections have ended, and the agents are back", len(all))
	patience := soon(70)
	for _, cf := range all {
		jobs.Wait(patience, cf.ID)
		if !isUnverified(c.stateOf(cf)) {
			c.note("complete_after_ack", "%s: both programs succeeded, and 70 s after the agent's return the sealed coflow is %s", cf.Name, c.stateOf(cf))
		}
	}
}

// cutInPlace measures how long a claimed connection stands still after a cut has healed.
func cutInPlace(c *cluster) {
	_, recv := c.move(c.registerFor(inPlace, "small", "long"), 0, 0, flow{Src: 0, Dst: 1, Until: never, Via: inPlace})
	c.say("a connection runs at %.0f Mbps", rate(recv))
	for _, cut := range []int64{2 * sec, 4 * sec, 8 * sec} {
		heal := filter("drop", true, ips(c.agents[0]), ips(c.agents[1]))
		sleep(cut)
		had := recv.bytes()
		heal()
		healed := now()
		recv.await(had + 1)
		c.say("after a cut of %.0f s it moves in %.2f s", s(cut), s(now()-healed))
		if now()-healed > 2*sec {
			c.note("progress", "no byte for %.1f s after a cut of %.0f s was mended, of which 1 s is excused", s(now()-healed), s(cut))
		}
		sleep(2 * sec)
	}
}

// parkedTooSoon writes to a pooled connection, and parks it as soon as the last write has returned.
func parkedTooSoon(c *cluster) {
	f := flow{Src: 0, Dst: 1, Size: 4 << 20, Via: viaPool, Half: true, Early: true} // Early, so that it is parked only once
	cf := c.registerFor(f.Via, "small", "upload")
	send, recv := c.move(cf, 0, 0, f)
	writer := send.outcome(10)
	ended, err := c.clients["small"].SealAndWait(soon(20), cf.ID, withoutWord)
	reader := recv.outcome(10)
	c.say("writer %q; the coflow is %v (%v); reader %q with %d of %d bytes", writer, ended.State, err, reader, recv.bytes(), f.Size)
	if recv.bytes() < f.Size {
		c.note("exactly_once", "%d bytes that were written before the park have not arrived", f.Size-recv.bytes())
	} else if !allRead(c.stateOf(cf)) {
		c.note("complete_after_ack", "with no fault, the sealed coflow is %s", c.stateOf(cf))
	}
}

// brokenTunnel restarts an agent after a writer has closed its tunnel without an error, and before the reader has it all.
// The coflow must fail or be unverified, with a reason.
func brokenTunnel(c *cluster) {
	for h := range 2 {
		f := flow{Src: 0, Dst: 1, Size: 1 << 20, Via: viaTunnel, Half: true, Reader: "slow"}
		cf := c.registerFor(f.Via, "small", fmt.Sprint("h", h, "'s agent restarts"))
		send, recv := c.move(cf, 0, 0, f)
		writer := send.outcome(20)
		c.restart(c.agents[h])
		ended, err := c.clients["small"].SealAndWait(soon(20), cf.ID, withoutWord)
		reader := recv.outcome(70)
		c.say("%s: writer %q; the coflow is %v (%v); reader %q with %d of %d bytes", cf.Name, writer, ended.State, err, reader, recv.bytes(), f.Size)
		c.clients["small"].Wait(soon(70), cf.ID)
		state := c.stateOf(cf)
		if !strings.HasPrefix(state, "failed ") && !isUnverified(state) {
			c.note("complete_after_ack", "%s: 70 s later the sealed coflow is %s, and has not ended with a reason", cf.Name, state)
		}
		if reader == "ok" && recv.bytes() < f.Size {
			c.note("exactly_once", "%s: a clean end after %d of %d bytes", cf.Name, recv.bytes(), f.Size)
		}
	}
}

// poolHandovers passes one pooled connection through many coflows, and compares each one's count with its bytes.
func poolHandovers(c *cluster) {
	f := flow{Src: 0, Dst: 1, Size: 200000, Via: viaPool}
	var all []client.Coflow
	for i := range 300 {
		all = append(all, c.registerFor(f.Via, "small", fmt.Sprint("stage-", i)))
	}
	for _, cf := range all {
		if send, _ := c.move(cf, 0, 0, f); send.outcome(10) != "ok" {
			c.note("exactly_once", "%s: %s", cf.Name, send.Err)
			return
		}
	}
	for _, cf := range all {
		must(c.clients["small"].SealAndWait(soon(10), cf.ID, withWord))
	}
	var wrong []int64
	for _, cf := range all {
		cf = c.lookUntil(cf, func(cf client.Coflow) bool { return !cf.ServiceIsLowerBound })
		if off := cf.Service - f.Size; off < 0 || off > 1000 {
			wrong = append(wrong, off)
		}
	}
	c.say("%d of %d counts are wrong", len(wrong), len(all))
	if len(wrong) > 0 {
		c.note("service_rollback", "with no fault, counts of %d bytes are off by %v", f.Size, wrong[:min(10, len(wrong))])
	}
}
