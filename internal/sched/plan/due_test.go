package plan

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestALeaderThatPlansOnlyWhenDueSendsTheSameLeases(t *testing.T) {
	const hosts, steps = 4, 5000
	play := func(skips bool) (leases map[coflow.Host][]stamped, plans int) {
		f, random := newFleet(hosts, coflow.Default), rand.New(rand.NewPCG(1, 2))
		id, bytes := coflow.ID(0), coflow.Bytes(0)
		for range steps {
			switch random.IntN(100) {
			case 0:
				id, bytes = id+1, 0
				f.Take(f.now, Turn{Changes: []Change{{Kind: End, Coflow: id - 1, State: coflow.Cancelled}}})
				f.Admit(f.now-time.Duration(random.IntN(2))*time.Second, Admission{Ticket: coflow.Ticket{Coflow: id, Weight: 1}})
			case 1:
				f.Seal(f.now, id, coflow.Seal{Tunnels: true})
			case 2, 3, 4, 5, 6, 7:
				bytes = 2*bytes + coflow.MB
				row := receiving(min(bytes, coflow.TB), 1).Coflows[0]
				row.Coflow = id
				f.report(coflow.Host(random.IntN(hosts)), wire.Report{Coflows: []wire.HostCoflow{row}})
			}
			if skips && f.now < f.Due() {
				f.now += Period
			} else {
				f.pass(Period)
				plans++
			}
		}
		return f.leases, plans
	}
	want, _ := play(false)
	got, plans := play(true)
	if len(want) != hosts || !reflect.DeepEqual(got, want) {
		t.Errorf("the first host got %d leases, want the same %d", len(got[0]), len(want[0]))
	}
	if plans > steps/4 {
		t.Errorf("%d of %d periods had a plan", plans, steps)
	}
}
