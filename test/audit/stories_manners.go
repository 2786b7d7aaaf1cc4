//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// manners tries the smaller promises of the documents, once each.
func manners(c *cluster) {
	jobs, small, endless := c.clients["small"], flow{Src: 0, Dst: 1, Size: 1 << 20}, flow{Src: 0, Dst: 1, Until: never}
	expect := func(what string, ok bool, saw ...any) {
		c.say("%s: %v", what, ok)
		if !ok {
			c.note("manners", "%s: %v", what, saw)
		}
	}
	failed := func(t *task) bool { return t.outcome(10) != "ok" && closed(t.done) }
	succeeded := func(send, recv *task) bool { return send.outcome(20) == "ok" && recv.outcome(5) == "ok" }

	cf := c.register("small", "two writers")
	succeeded(c.move(cf, 0, 0, small))
	sleep(sec)
	c.restart(c.agents[:2]...)
	second := c.half("send", cf, 0, 0, small)
	expect("a second writer of an attempt is refused after both agents have restarted", failed(second), second.Err)

	cf = c.register("small", "two receivers")
	succeeded(c.move(cf, 0, 0, small))
	succeeded(c.move(cf, 0, 0, flow{Src: 2, Dst: 3, Size: 1 << 20}))
	ended, _ := jobs.Wait(soon(10), cf.ID)
	expect("one attempt at two receivers fails the coflow", ended.State == client.Failed, c.stateOf(cf))

	cf = must(jobs.Register(soon(5), client.Registration{Name: "idle", IdleTimeout: 3 * time.Second}))
	ended, _ = jobs.Wait(soon(15), cf.ID)
	expect("an idle coflow fails with a reason", ended.State == client.Failed && ended.Reason != "", c.stateOf(cf))

	for _, via := range []string{"", viaTunnel, viaPool, inPlace} {
		if via == inPlace && !c.Plan.takesClaims() {
			continue
		}
		cf = c.registerFor(via, "small", "cancelled "+via)
		send, recv := c.move(cf, 0, 0, flow{Src: 0, Dst: 1, Size: 1 << 40, Via: via})
		recv.await(1 << 20)
		must(jobs.Cancel(soon(5), cf.ID, "audit"))
		expect("a cancel fails both ends of a flow "+via, failed(send) && failed(recv), send.Err, recv.Err)
	}

	cf = c.register("small", "first try")
	succeeded(c.move(cf, 0, 0, small))
	must(jobs.SealAndWait(soon(5), cf.ID, client.FirstFlows(1)))
	next := must(jobs.Register(soon(5), client.Registration{Name: "second try", Continues: cf.Name}))
	expect("a coflow that continues another inherits its bytes", next.Inherited == small.Size, next.Inherited)

	var queue []client.Coflow
	for i := range floodActive + 3 {
		queue = append(queue, must(c.clients["flood"].TryRegister(soon(5), client.Registration{Name: fmt.Sprint("queue-", i)})))
	}
	for i := range 2 {
		must(c.clients["flood"].Cancel(soon(5), queue[i].ID, "audit"))
		sleep(sec)
		expect("a queue is first in, first out", c.stateOf(queue[floodActive+i]) == "active" && c.stateOf(queue[floodActive+i+1]) == "queued")
	}

	_, get := c.clients["giant"].Get(soon(5), next.ID)
	_, seal := c.clients["giant"].Seal(soon(5), next.ID, client.FirstFlows(0))
	_, cancel := c.clients["giant"].Cancel(soon(5), next.ID, "audit")
	expect("another tenant's coflow is not found", errors.Is(get, client.ErrNotFound) && errors.Is(seal, client.ErrNotFound) && errors.Is(cancel, client.ErrNotFound), get, seal, cancel)
	_, err := jobs.As(strings.ToUpper(c.tokens["small"])+"x").Get(soon(5), next.ID)
	expect("a wrong token is denied", errors.Is(err, client.ErrDenied), err)
	expect("a tenant cannot steer", c.post(c.coords[0], "small", "AdminService/PutTenant", `{"name": "x"}`, 5*time.Second, new(any)) == 403)
	forged := next
	middle := len(next.Ticket) / 2
	forged.Ticket = next.Ticket[:middle] + next.Ticket[middle+1:middle+3] + "A" + next.Ticket[middle+3:]
	send := c.half("send", forged, 0, 0, small)
	expect("an altered ticket opens nothing", failed(send), send.Err)

	send = c.half("send", c.register("small", "for streams"), 0, 0, flow{Src: 0, Dst: 1, Size: 1000, Via: viaTunnel})
	expect("a coflow for streams refuses a connection, and names the remedy", failed(send) && strings.Contains(send.Err, "entrances"), send.Err)

	for caller := range uint64(2) {
		cf = must(jobs.Register(soon(5), client.Registration{Name: "shared", Entrances: []string{"h2"}, Caller: caller + 1}))
	}
	heal := filter("drop", true, ips(c.agents[2:4]...), ips(c.coords...))
	send, recv := c.move(cf, 0, 0, flow{Src: 2, Dst: 3, Until: now() + 8*sec, Via: viaTunnel})
	recv.await(1)
	_, err = jobs.SealAndWait(soon(5), cf.ID, client.Seal{Tunnels: true, Received: true, Caller: 1})
	expect("one caller's word does not end a coflow that another shares", errors.Is(err, context.DeadlineExceeded), err)
	_, err = jobs.SealAndWait(soon(5), cf.ID, client.Seal{Tunnels: true, Received: succeeded(send, recv), Caller: 2})
	expect("both callers' word completes it, though its hosts are cut off", err == nil, err, send.Err)

	cf = c.register("small", "sent again")
	succeeded(c.move(cf, 0, 0, small))
	again := client.FirstFlows(1)
	again.Attempts = map[client.FlowID]uint32{0: 1}
	_, err = jobs.SealAndWait(soon(2), cf.ID, again)
	expect("a seal waits for the attempt that it names", errors.Is(err, context.DeadlineExceeded), err)
	expect("that retry moves with no leader", succeeded(c.move(cf, 0, 1, flow{Src: 2, Dst: 3, Size: 1 << 20})))
	heal()
	_, err = jobs.Wait(soon(20), cf.ID)
	expect("and completes its coflow", err == nil, err)

	cf = c.register("small", "steered")
	send, recv = c.move(cf, 0, 0, endless)
	for _, mode := range []string{"observe", "enforce", "observe", "enforce"} {
		must(c.cli("settings --mode " + mode))
		sleep(sec)
	}
	got := rate(recv)
	expect("a flow lives through changes of mode, and is held again", !closed(recv.done) && got > 0 && got < 1.05*float64(c.Plan.Mbps), got, recv.Err)
	must(c.cli("host drain h1"))
	sleep(sec)
	late, _ := c.move(cf, 1, 0, small)
	expect("a drained host refuses a new flow, and keeps an open one", failed(late) && rate(recv) > 0, late.Err)
	must(c.cli("host resume h1"))
	send.abort()
	_, err = c.cli("settings --slice 0.3 --policy nonsense")
	out, _ := c.cli("settings --json")
	expect("an invalid change changes nothing", err != nil && !strings.Contains(out, "0.3"), out)

	standing := client.Coflow{Tenant: "small", Ticket: must(jobs.StandingTicket(soon(5)))}
	sleep(sec)
	kill(c.coords...)
	expect("a standing ticket opens a tunnel with no coordinator", succeeded(c.move(standing, 0, 0, flow{Src: 0, Dst: 1, Size: 1 << 20, Via: viaTunnel})))
	expect("it opens no stream", failed(c.half("send", standing, 1, 0, small)))
}
