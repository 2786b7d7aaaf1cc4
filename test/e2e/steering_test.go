package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Two coflows meet at one port. The scale moves both down to the lowest queue, where ann's is first and bob's has only the
// slice while weights are kept from dividing the rest. Each step is measured from one second after its command, and its bounds leave out the step before.
// The coflows have one sender, or on a noisy machine bob would be paid the whole slice whenever only ann's was suspected.
func TestSteeringReachesRunningCoflows(t *testing.T) {
	testenv.Long(t)
	s, lone := newSite(t), newYardstick(t)
	s.admin(t, "settings --scale 64000000 --share-lag 1h")
	s.admin(t, "host set h0 --capacity 1Gbps") // so that only h2's port decides
	ann := s.startBulkFlow(t, "ann", 0, 2)
	time.Sleep(time.Second)
	bob := s.startBulkFlow(t, "bob", 0, 2)
	var carried coflow.Rate // by the yardstick, in the last span
	rates := func(span time.Duration) (bobs, total coflow.Rate) {
		start := time.Now()
		a := ann.received.Load()
		b := bob.received.Load()
		carried = lone.during(func() { time.Sleep(span) })
		a = ann.received.Load() - a
		b = bob.received.Load() - b
		seconds := time.Since(start).Seconds()
		return coflow.Rate(float64(b) / seconds), coflow.Rate(float64(a+b) / seconds)
	}
	measure := func(command string) (bobs, total coflow.Rate) {
		s.admin(t, command)
		time.Sleep(time.Second)
		bobs, total = rates(2 * time.Second)
		t.Logf("after %-32s bob has %.1f of %.1f Mbps", command+",", bobs/coflow.Mbps, total/coflow.Mbps)
		return bobs, total
	}
	for _, step := range []struct {
		command     string
		least, most coflow.Rate
	}{
		{"settings --slice 0.1", 0.03, 0.13},
		{"settings --slice 0.4", 0.16, 0.31},
		{"tenant set bob --weight 19", 0.33, 0.60},
		{"tenant set ann --weight 171", 0.02, 0.13},
	} {
		// The slice is a part of the capacity, so the time that a busy machine loses comes out of ann's rate alone.
		bobs, total := measure(step.command)
		if !(bobs/total >= step.least && bobs/capacity <= step.most) {
			t.Errorf("after %q bob has %.2f of the traffic and %.2f of the port, want %.2f to %.2f",
				step.command, bobs/total, bobs/capacity, step.least, step.most)
		}
		for start := time.Now(); total < 0.75*carried; _, total = rates(time.Second) {
			if time.Since(start) > patience {
				t.Fatalf("after %q ann is never given the rest: the port is %.2f full, and a lone flow's %.2f", step.command, total/capacity, carried/capacity)
			}
		}
	}
	if bobs, total := measure("settings --policy fair"); !(bobs/total >= 0.40 && bobs/total <= 0.60) {
		t.Errorf("with fair sharing bob has %.2f of the traffic, want 0.40 to 0.60", bobs/total)
	}
	if _, total := measure("host set h2 --capacity 5Mbps"); total > 6*coflow.Mbps {
		t.Errorf("a port of 5 Mbps carries %.1f", total/coflow.Mbps)
	}

	s.admin(t, fmt.Sprint("cancel ", bob.ID))
	for range 2 {
		if err := <-bob.ends; !errors.Is(err, client.ErrCoflowEnded) && !errors.Is(err, client.ErrAborted) {
			t.Errorf("an end of the cancelled flow got %v", err)
		}
	}
	ann.finish(t)
}

// Two giants meet at one port, as above. Each step waits until it shows in a span of two seconds, and leaves out the step before.
func TestTermsAndUrgencyReachRunningCoflows(t *testing.T) {
	testenv.Long(t)
	s := newSite(t)
	s.admin(t, "settings --scale 64000000 --share-lag 100ms")
	older, younger, bobs := s.startBulkFlow(t, "ann", 0, 2), s.startBulkFlow(t, "ann", 0, 2), s.startBulkFlow(t, "bob", 1, 2)
	for _, step := range []struct {
		command     string
		flow        *bulkFlow
		least, most float64
	}{
		{"tenant set bob --weight 4", bobs, 0.7, 0.9},
		{"tenant set bob --cap 1Mbps", bobs, 0.01, 0.15},
		{fmt.Sprint("urgency --set background ", older.ID), younger, 0.7, 1},
		{fmt.Sprint("urgency --set urgent ", older.ID), older, 0.7, 1},
	} {
		s.admin(t, step.command)
		all := func() float64 { return float64(older.received.Load() + younger.received.Load() + bobs.received.Load()) }
		eventually(t, func() error {
			own, total := step.flow.received.Load(), all()
			time.Sleep(2 * time.Second)
			if part := float64(step.flow.received.Load()-own) / (all() - total); !(part >= step.least && part <= step.most) {
				return fmt.Errorf("after %q coflow %d has %.2f of the traffic, want %.2f to %.2f", step.command, step.flow.ID, part, step.least, step.most)
			}
			return nil
		})
	}
	eventually(t, func() error {
		list, why := s.admin(t, "tenant list"), s.admin(t, fmt.Sprint("explain ", bobs.ID))
		if !strings.Contains(list, "1Mbps, reached") || !strings.Contains(why, "The limit is a cap") {
			return fmt.Errorf("bob's cap is not named in\n%s\nor in\n%s", list, why)
		}
		return nil
	})
}

func TestInvalidChangesAreRefusedWhole(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	state := func() string { return s.admin(t, "settings") + s.admin(t, "tenant list") + s.admin(t, "token list") }
	before := state()
	for command, reason := range map[string]string{
		"settings --policy fair --slice 0.5":             "between 0.01 and 0.4",
		"settings --slice 0.2 --policy fifo":             "use one of",
		"settings --slice 0.2 --idle-for 1ms":            "between 1s and",
		"tenant set ann --max-active 7 --weight 0":       "between 0.001 and",
		"tenant set cat --weight NaN":                    "between 0.001 and",
		"tenant set ann --weight 2 --min 81%":            "the minimums add up to",
		"tenant set ann --cap 5":                         "as it has no unit",
		"tenant set ../cat":                              "not a valid name",
		"tenant remove cat":                              "no tenant",
		"token create --tenant cat":                      "no tenant",
		"token revoke 0123":                              "no token has that id",
		"token invite --valid-for 0s":                    "between 1s and",
		"host set h9 --capacity 1Gbps":                   "no host",
		"host set h0 --capacity 25":                      "like 25Gbps",
		"host drian h0":                                  "unknown",
		"token create --admin --tenant ann --timeout 1s": "none of the others",
	} {
		if o := run(t, s.as(s.Layout.AdminToken(), command)); o.code != 2 || !strings.Contains(o.err, reason) {
			t.Errorf("%s: exit %d with %q, want 2 with %q", command, o.code, o.err, reason)
		}
	}
	if after := state(); after != before {
		t.Errorf("the cluster was\n%s\nand is\n%s", before, after)
	}
}

func TestLimitsApplyAtOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.register(t, "ann")
	s.admin(t, "tenant set ann --max-active 1")
	ann := s.Client("ann", 0)
	cf, err := ann.TryRegister(t.Context(), client.Registration{})
	if err != nil || cf.State != client.Queued {
		t.Fatalf("over the limit, a coflow is %v (%v)", cf.State, err)
	}
	s.admin(t, "tenant set ann --max-active 2")
	if cf, err = ann.Get(t.Context(), cf.ID); err != nil || cf.State != client.Active {
		t.Errorf("with the limit raised, it is %v (%v)", cf.State, err)
	}
}

func TestDrainWaitsForOpenFlowsAndRefusesNewOnes(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	open := s.startBulkFlow(t, "ann", 0, 2)
	later := s.register(t, "bob")
	if o := run(t, s.as(s.Layout.AdminToken(), "host drain h2 --wait --timeout 3s")); o.code != 1 {
		t.Errorf("a host with an open flow was called drained: %+v", o)
	}
	bob := s.Client("bob", 1)
	flow := uint64(0)
	awaitAnswer := func(want error) {
		eventually(t, func() error {
			flow++
			if err := offer(t, bob, later.Ticket, flow, "h2"); !errors.Is(err, want) {
				return fmt.Errorf("a new flow got %v, want %v", err, want)
			}
			return nil
		})
	}
	awaitAnswer(client.ErrDraining)
	open.awaitMore(t)
	open.finish(t)
	s.admin(t, "host drain h2 --wait")
	if o := run(t, s.as(s.Layout.TenantToken("ann"), "doctor --host h2 --agent "+s.Socket(2))); !strings.Contains(o.out, "would refuse a test transfer") {
		t.Errorf("on a drained host the doctor said %+v", o)
	}
	s.admin(t, "host resume h2")
	awaitAnswer(nil)
}

func TestJoinTokensAdmitOnlyWhomTheyShould(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	dir := t.TempDir()
	invite := func(flags string) string {
		file := filepath.Join(t.TempDir(), "token")
		check(t, os.WriteFile(file, []byte(s.admin(t, "token invite "+flags)), 0o600))
		return file
	}
	anyHost := invite("")
	onlyH1 := invite("--host h1")
	brief := invite("--valid-for 1s")
	revoked := invite("")
	token, _ := os.ReadFile(revoked)
	s.admin(t, "token revoke "+trust.HashToken(string(token)).ID())
	time.Sleep(2 * time.Second)
	for i, c := range []struct {
		who, token, name, refusal string
		number                    coflow.Host
	}{
		{"a new host", anyHost, "new", "", 3},
		{"another", anyHost, "newer", "", 4},
		{"a host that lost its disk", onlyH1, "h1", "", 5},
		{"a stranger with a host's name", anyHost, "h0", "the cluster has a host h0", 0},
		{"a stranger with a newcomer's name", anyHost, "new", "the cluster has a host new", 0},
		{"another host's token", onlyH1, "h2", "admits only host h1", 0},
		{"a stranger named after a machine", anyHost, "10.0.1.2", "is not this host's address", 0},
		{"an expired token", brief, "late", "no join token", 0},
		{"a revoked token", revoked, "late", "no join token", 0},
		{"a tenant's token", s.Layout.TenantToken("ann"), "sly", "no join token", 0},
	} {
		home := filepath.Join(dir, fmt.Sprint(i))
		o := run(t, s.as(c.token, fmt.Sprintf("join --dir %s --name %s --address %s:1 --capacity 1Gbps", home, c.name, s.SpareAddress(i+1))))
		node, err := config.LoadAgent(config.Overrides{File: filepath.Join(home, config.FileName)})
		if c.refusal == "" && (err != nil || node.Self.Number != c.number) || c.refusal != "" && (err == nil || !strings.Contains(o.err, c.refusal)) {
			t.Errorf("%s: %+v, and then %v", c.who, o, err)
		}
	}
	if o := run(t, s.as(anyHost, "host list")); o.code != 1 {
		t.Errorf("a join token listed the hosts: %+v", o)
	}

	renew := "certs renew --config " + filepath.Join(dir, "0", config.FileName)
	succeed(t, renew)
	s.admin(t, "host remove new")
	if o := run(t, renew); o.code != 1 || !strings.Contains(o.err, "not one of the cluster's hosts") {
		t.Errorf("a removed host renewed its certificate: %+v", o)
	}
}

func TestAPolicyFileIsAppliedWholeAndOnce(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	file := filepath.Join(t.TempDir(), "policy.toml")
	write := func(text string) { check(t, os.WriteFile(file, []byte(text), 0o600)) }
	s.register(t, "bob")
	before := s.admin(t, "export")
	write("[settings]\nslice = 0.2\n[tenants.ann]\nmin = '30%'\n")
	const changes = "~ settings.slice = 0.2, was 0.1\n+ tenants.ann.min = 30%"
	if got := s.admin(t, "diff -f "+file); got != changes {
		t.Errorf("diff says %q", got)
	}
	for _, refused := range []string{
		s.as(s.Layout.AdminToken(), "apply --prune -f "+file), // bob has a coflow
		s.as(s.Layout.TenantToken("ann"), "apply -f "+file),
		s.as(s.Layout.TenantToken("ann"), "export"),
	} {
		if o := run(t, refused); o.code == 0 {
			t.Errorf("%s: %+v", refused, o)
		}
	}
	if after := s.admin(t, "export"); after != before {
		t.Errorf("the policy was\n%s\nand is\n%s", before, after)
	}
	for _, want := range []string{changes, ""} {
		if got := s.admin(t, "apply -f "+file); got != want {
			t.Errorf("apply says %q, want %q", got, want)
		}
	}
	write(s.admin(t, "export"))
	if got := s.admin(t, "diff --prune -f "+file); got != "" {
		t.Errorf("the cluster's own file would change %q", got)
	}
}
