//go:build linux

package main

import (
	"slices"

	"github.com/shufflefair/shufflefair/client"
)

// expectEnding seals a coflow, and notes it unless it ends in one of the states, with a reason and with the right error.
func (c *cluster) expectEnding(cf client.Coflow, seal client.Seal, want ...client.State) {
	_, err := c.clients[cf.Tenant].SealAndWait(soon(20), cf.ID, seal)
	cf = must(c.clients[cf.Tenant].Get(soon(5), cf.ID))
	c.say("%s: the coflow is %s", cf.Name, c.stateOf(cf))
	success := cf.State == client.Complete || cf.State == client.Unverified && seal.AcceptBroken
	if !slices.Contains(want, cf.State) || cf.State != client.Complete && cf.Reason == "" || success != (err == nil) {
		c.note("complete_after_ack", "%s: the coflow is %s, and should be one of %v; its job was told %v", cf.Name, c.stateOf(cf), want, err)
	}
}

// endings tries each kind of seal after each kind of luck.
func endings(via string) func(*cluster) {
	return func(c *cluster) {
		f := flow{Src: 0, Dst: 1, Size: 100000, Via: via}
		carried := func(name string) client.Coflow {
			cf := c.register("small", name)
			if send, recv := c.move(cf, 0, 0, f); send.outcome(10) != "ok" || recv.outcome(10) != "ok" {
				c.note("exactly_once", "%s: with no fault, the writer got %q and the reader %q", name, send.Err, recv.Err)
			}
			return cf
		}
		broke := func(name string) client.Coflow {
			cf := c.register("small", name)
			send, recv := c.move(cf, 0, 0, flow{Src: 0, Dst: 1, Size: 1 << 40, Via: via, Reader: "slow"})
			recv.await(f.Size)
			recv.abort()
			if send.outcome(10) == "ok" || !closed(send.done) {
				c.note("exactly_once", "%s: the reader gave up, and the writer has had no error", name)
			}
			return cf
		}
		retried := func(cf client.Coflow) client.Coflow {
			if send, _ := c.move(cf, 1, 0, f); send.outcome(10) != "ok" {
				c.note("exactly_once", "%s: the retry got %q", cf.Name, send.Err)
			}
			return cf
		}
		seal := func(acceptBroken, received bool) client.Seal {
			s := connectionSeal(f)
			s.AcceptBroken, s.Received = acceptBroken, received
			return s
		}
		named, unnamed := connectionSeal(f), client.Seal{Tunnels: true}

		c.expectEnding(carried("no fault, and no host named"), unnamed, client.Complete)
		c.expectEnding(carried("no fault, and losses accepted"), seal(true, false), client.Complete)
		c.expectEnding(broke("a loss"), named, client.Failed)
		c.expectEnding(broke("a loss, and the receivers' word"), seal(false, true), client.Failed)
		c.expectEnding(broke("a loss that is accepted"), seal(true, false), client.Unverified)
		c.expectEnding(retried(broke("a loss that is made up for")), seal(true, true), client.Complete)

		first, second := carried("a bystander reboots"), carried("a bystander reboots, and no host is named")
		c.reboot([]int{7}, false, func() {})
		c.expectEnding(first, named, client.Complete)
		c.expectEnding(second, unnamed, client.Complete, client.Unverified)

		first, second = carried("the entrance reboots"), carried("the entrance reboots, and the job has the receivers' word")
		c.reboot([]int{0}, false, func() {})
		c.expectEnding(first, named, client.Complete, client.Unverified)
		c.expectEnding(second, seal(false, true), client.Complete)

		sleep(2 * sec) // as long as an agent may take to find the leader
		c.expectEnding(carried("a coflow that is younger than the reboots"), unnamed, client.Complete)
	}
}
