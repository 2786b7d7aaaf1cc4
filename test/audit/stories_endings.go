//go:build linux

package main

import (
	"fmt"

	"github.com/shufflefair/shufflefair/client"
)

// expectEnding seals a coflow, and notes it unless it ends in that state, with a reason and with the right error.
func (c *cluster) expectEnding(cf client.Coflow, seal client.Seal, want client.State) {
	_, err := c.clients[cf.Tenant].SealAndWait(soon(20), cf.ID, seal)
	cf = must(c.clients[cf.Tenant].Get(soon(5), cf.ID))
	c.say("%s: the coflow is %s", cf.Name, c.stateOf(cf))
	success := cf.State == client.Complete || cf.State == client.Unverified && seal.AcceptBroken
	if cf.State != want || cf.State != client.Complete && cf.Reason == "" || success != (err == nil) {
		c.note("complete_after_ack", "%s: the coflow is %s, and should be %v; its job was told %v", cf.Name, c.stateOf(cf), want, err)
	}
}

// endings tries each kind of seal after each kind of luck.
func endings(via string) func(*cluster) {
	return func(c *cluster) {
		f := flow{Src: 0, Dst: 1, Size: 100000, Via: via}
		carried := func(name string) client.Coflow {
			cf := c.registerFor(via, "small", name)
			if send, recv := c.move(cf, 0, 0, f); send.outcome(10) != "ok" || recv.outcome(10) != "ok" {
				c.note("exactly_once", "%s: with no fault, the writer got %q and the reader %q", name, send.Err, recv.Err)
			}
			return cf
		}
		broke := func(name string) client.Coflow {
			cf := c.registerFor(via, "small", name)
			send, recv := c.move(cf, 0, 0, flow{Src: 0, Dst: 1, Size: 1 << 40, Via: via, Reader: "slow"})
			recv.await(f.Size)
			recv.abort()
			if send.outcome(10) == "ok" || !closed(send.done) {
				c.note("exactly_once", "%s: the reader gave up, and the writer has had no error", name)
			}
			sleep(sec) // No seal asks a host, so the leader must have had time to hear of the loss.
			return cf
		}
		retried := func(cf client.Coflow) client.Coflow {
			if send, _ := c.move(cf, 1, 0, f); send.outcome(10) != "ok" {
				c.note("exactly_once", "%s: the retry got %q", cf.Name, send.Err)
			}
			return cf
		}
		accepting, madeUpFor := client.Seal{Tunnels: true, AcceptBroken: true}, client.Seal{Tunnels: true, AcceptBroken: true, Received: true}

		c.expectEnding(carried("no fault, and the word"), withWord, client.Complete)
		c.expectEnding(carried("no fault, and no word"), withoutWord, client.Unverified)
		c.expectEnding(carried("no fault, and losses accepted"), accepting, client.Unverified)
		c.expectEnding(broke("a loss"), withoutWord, client.Failed)
		c.expectEnding(retried(broke("a loss, and the receivers' word")), withWord, client.Failed)
		c.expectEnding(broke("a loss that is accepted"), accepting, client.Unverified)
		c.expectEnding(retried(broke("a loss that is made up for")), madeUpFor, client.Complete)

		for _, h := range []int{7, 0} { // a bystander, and the entrance
			first, second := carried(fmt.Sprint("h", h, " reboots, and the job has the word")), carried(fmt.Sprint("h", h, " reboots"))
			c.reboot([]int{h}, false, func() {})
			c.expectEnding(first, withWord, client.Complete)
			c.expectEnding(second, withoutWord, client.Unverified)
		}
	}
}
