package usage_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

var stories = flag.Uint64("stories", 600, "how many seeded stories of the ledger to play")

const tenants, hosts = 3, 2

var always = registry.Span{Last: math.MaxUint32}

// A story joins hosts' books and a registry by a network that loses, repeats and reorders statements.
type story struct {
	*testing.T
	dice      *rand.Rand
	now       coflow.Time
	log       *registry.Registry
	backup    []byte
	machines  []*machine
	underWay  []registry.Statement
	used      map[string]coflow.Bytes // by tenant
	destroyed bool                    // Some record has been.
}

type machine struct {
	id      coflow.Host
	agent   uint64
	book    usage.Book
	kernel  []byte
	disks   []usage.Saved // all that the disk has ever had
	lease   *wire.Balance // under way
	removed bool
}

func (s *story) apply(c registry.Command) {
	_, decoded, err := registry.Decode(registry.Encode(compat.Newest, s.now, c))
	if err == nil {
		_, err = s.log.Apply(s.now, decoded)
	}
	if err != nil {
		s.Fatalf("%T: %v", c, err)
	}
}

func (s *story) configure(c registry.Configure) {
	c.Revision = s.log.Setup().Revision
	s.apply(c)
}

func (s *story) open(snapshot []byte) {
	log, err := registry.Restore(snapshot)
	if err != nil {
		s.Fatal(err)
	}
	s.log = log
}

func newStory(t *testing.T, seed uint64) *story {
	s := &story{T: t, dice: rand.New(rand.NewPCG(seed, 70)), now: 1000 * time.Hour, log: registry.New(), used: map[string]coflow.Bytes{}}
	setup := registry.Configure{Protocol: compat.Newest}
	for id := range coflow.Tenant(tenants) {
		setup.Tenants = append(setup.Tenants, registry.Tenant{ID: id, Name: fmt.Sprint("t", id), Weight: 1})
	}
	for id := range coflow.Host(hosts) {
		setup.Hosts = append(setup.Hosts, registry.Host{ID: id, Name: fmt.Sprint("h", id)})
		s.machines = append(s.machines, &machine{id: id, disks: []usage.Saved{{}}})
	}
	s.configure(setup)
	for _, m := range s.machines {
		s.restart(m, usage.Saved{})
	}
	s.settle()
	s.backup = s.log.Snapshot().Encode()
	return s
}

func (s *story) restart(m *machine, disk usage.Saved) {
	m.agent, m.lease = s.dice.Uint64()|1, nil
	m.book = usage.NewBook(m.agent)
	m.book.Restore(usage.Kept{Saved: disk})
	var kept usage.Kept
	if json.Unmarshal(m.kernel, &kept) == nil {
		m.book.Restore(kept)
		m.book.DoubtEarlierAgent(kept.DoubtsEarlier)
	}
	m.commit()
}

func (m *machine) commit() { m.kernel, _ = json.Marshal(m.book.Keep()) }

func (s *story) statement(m *machine) registry.Statement {
	told := registry.Statement{Host: m.id, Statement: m.book.Statement()}
	m.commit()
	return told
}

// hear drops the lease that is under way, as its fence would.
func (s *story) hear(m *machine, b wire.Balance) {
	m.lease = nil
	m.book.Hear(b)
	m.commit()
}

func (s *story) take(told registry.Statement) {
	if isNews, _ := s.log.IsNews(s.now, told); !told.IsZero() && (isNews || s.dice.IntN(2) == 0) {
		s.apply(registry.Statements{s.log.Trim(told)})
	}
}

func (s *story) settle() {
	for range 3 {
		for _, m := range s.machines {
			if !m.removed {
				s.apply(registry.Starts{plan.Start{Host: m.id, Incarnation: m.agent}})
				s.hear(m, s.log.Balance(m.id))
				s.take(s.statement(m))
			}
		}
	}
}

// stir takes a step that destroys no record.
func (s *story) stir(m *machine) {
	switch roll := s.dice.IntN(100); {
	case roll < 25:
		tenant, n := coflow.Tenant(s.dice.IntN(tenants)), coflow.Bytes(1+s.dice.Int64N(1<<33))
		s.used[fmt.Sprint("t", tenant)] += n
		m.book.AddUsed(tenant, fmt.Sprint("user ", s.dice.IntN(1+s.dice.IntN(30))), n)
		m.commit()
	case roll < 42:
		s.underWay = append(s.underWay, s.statement(m))
	case roll < 62 && len(s.underWay) > 0: // It stays under way, and may come again at any time.
		s.take(s.underWay[len(s.underWay)-1-s.dice.IntN(1+s.dice.IntN(len(s.underWay)))])
	case roll < 72:
		m.lease = new(s.log.Balance(m.id))
	case roll < 82 && m.lease != nil:
		s.hear(m, *m.lease)
	case roll < 88:
		m.disks = append(m.disks, m.book.Save())
	case roll < 90:
		m.book.LoseLease()
		m.commit()
	case roll < 94:
		s.restart(m, m.disks[len(m.disks)-1])
	case roll < 96:
		s.apply(registry.Starts{plan.Start{Host: m.id, Incarnation: m.agent}})
	case roll < 97:
		s.open(s.log.Snapshot().Encode())
	case roll < 98:
		s.now += 10 * time.Hour
	case roll < 99:
		s.configure(registry.Configure{RemoveTenants: []coflow.Tenant{coflow.Tenant(s.dice.IntN(tenants))}})
	case s.dice.IntN(4) == 0: // The host has been drained.
		s.settle()
		m.book.AddUsed(0, "trickle", 1)
		s.used["t0"]++
		last := s.statement(m)
		last.IsLast, m.removed = true, true
		s.configure(registry.Configure{RemoveHosts: []coflow.Host{m.id}, Statements: []registry.Statement{last}})
	}
}

// destroy takes a step that destroys a record, or may.
func (s *story) destroy(m *machine) {
	s.destroyed = true
	switch roll := s.dice.IntN(10); {
	case roll < 4:
		m.kernel = nil
		s.restart(m, m.disks[len(m.disks)-1])
	case roll < 8:
		m.kernel = nil
		m.disks = append(m.disks, m.disks[s.dice.IntN(len(m.disks))])
		s.restart(m, m.disks[len(m.disks)-1])
	case roll < 9:
		m.removed = true
		s.configure(registry.Configure{RemoveHosts: []coflow.Host{m.id}})
	default:
		s.open(s.backup)
		s.configure(registry.Configure{Era: 1})
	}
}

func (s *story) check() {
	billed := map[string]coflow.Bytes{}
	rows, _ := s.log.Usage(registry.Caller{Admin: true}, 0, math.MaxUint32, math.MaxInt)
	for _, row := range rows {
		billed[row.Tenant] += row.Bytes
		if billed[row.Tenant] > s.used[row.Tenant] {
			s.Fatalf("tenant %q is billed for more than its %d bytes", row.Tenant, s.used[row.Tenant])
		}
	}
	inContact := func(h registry.Host) bool { return !s.machines[h.ID].removed }
	isFlagged := len(s.log.Gaps(always)) > 0 || !s.log.Covers(always, registry.DayOf(s.now), inContact)
	for tenant, used := range s.used {
		if billed[tenant] < used && !(isFlagged && s.destroyed) {
			s.Fatalf("tenant %s is billed for %d of %d bytes; flagged: %v, a record was destroyed: %v", tenant, billed[tenant], used, isFlagged, s.destroyed)
		}
	}
	if isFlagged && !s.destroyed {
		s.Fatalf("no record was destroyed, and the gaps are %v", s.log.Gaps(always))
	}
}

// ZC1, ZO20, ZO29 and U12.
func TestEveryStoryBillsEachByteOnceOrNamesAGap(t *testing.T) {
	const parts = 8
	for part := range uint64(parts) {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			seed := part
			defer func() { t.Log("the last seed was", seed) }()
			for ; seed < *stories; seed += parts {
				s := newStory(t, seed)
				for range 150 {
					m := s.machines[s.dice.IntN(hosts)]
					switch {
					case m.removed:
					case seed/parts%2 == 1 && s.dice.IntN(30) == 0:
						s.destroy(m)
					default:
						s.stir(m)
					}
				}
				s.settle()
				for _, late := range slices.Backward(s.underWay) {
					s.take(late)
				}
				s.settle()
				s.check()
			}
		})
	}
}

// The book is as an agent of protocol 14 left it in the kernel. It does not say that its second agent has followed the first without loss.
func TestAnUpgradeTakesEachBatchOfProtocol14Once(t *testing.T) {
	const book = `{"Version":9,"After":7,"Batches":[{"Agent":7,"Number":2,"Used":[{"Tenant":0,"Application":"a","Bytes":20,"Branch":0}],"Unanswered":null},` +
		`{"Agent":7,"Number":3,"Used":[{"Tenant":0,"Application":"a","Bytes":100,"Branch":0},{"Tenant":0,"Application":"a","Bytes":200,"Branch":0}],"Unanswered":null},` +
		`{"Agent":8,"Number":1,"Used":[{"Tenant":0,"Application":"a","Bytes":4000,"Branch":0}],"Unanswered":null}],"Unnamed":null,"DoubtsEarlier":false}`
	batches := []registry.BatchedUse{}
	for i, n := range []coflow.Bytes{1, 20, 300, 4000} {
		name := registry.UsedBatch{Incarnation: 7 + uint64(i/3), Number: 1 + uint64(i%3)}
		batches = append(batches, registry.BatchedUse{Use: registry.Use{{Application: "a", Bytes: n}}, Batches: []registry.UsedBatch{name}})
	}
	for logged := 1; logged <= len(batches); logged++ {
		s := &story{T: t, dice: rand.New(rand.NewPCG(1, 1)), now: time.Hour, log: registry.New()}
		s.configure(registry.Configure{Protocol: 14, Tenants: []registry.Tenant{{Name: "t0", Weight: 1}}, Hosts: []registry.Host{{Name: "h0"}}})
		for _, b := range batches[:logged] {
			s.apply(b)
		}
		s.open(s.log.Snapshot().Encode())
		s.configure(registry.Configure{Protocol: compat.Newest})
		s.machines = []*machine{{kernel: []byte(book)}}
		s.restart(s.machines[0], usage.Saved{})
		s.settle()
		rows, _ := s.log.Usage(registry.Caller{Admin: true}, 0, 0, 1)
		if gaps := s.log.Gaps(always); len(rows) != 1 || rows[0].Bytes != 4321 || len(gaps) > 0 != (logged < len(batches)) {
			t.Errorf("with %d batches in the log, it comes to %v, with the gaps %v", logged, rows, gaps)
		}
	}
}

// ZO18 and ZO19. The connection's opener may have billed what the old agent of its receiver has saved.
func TestAnUpgradeFromProtocol13BillsNothingTwiceAndNamesItsGap(t *testing.T) {
	saved := wire.Account{AccountName: wire.AccountName{Agent: 7, Number: 1}, Used: []wire.Used{{Application: "a", Bytes: 20}}}
	for _, disk := range []usage.Saved{{}, {Version: 1, Accounts: []usage.Account{{Account: saved}}}} {
		s := &story{T: t, dice: rand.New(rand.NewPCG(1, 1)), now: time.Hour, log: registry.New(), machines: []*machine{{}}}
		s.configure(registry.Configure{Protocol: 13, Tenants: []registry.Tenant{{Name: "t0", Weight: 1}}, Hosts: []registry.Host{{Name: "h0"}}})
		s.apply(registry.Starts{{Incarnation: 7}})
		s.configure(registry.Configure{Protocol: compat.Newest})
		s.restart(s.machines[0], disk)
		s.settle()
		if rows, _ := s.log.Usage(registry.Caller{Admin: true}, 0, 0, 1); len(rows) > 0 || len(s.log.Gaps(always)) == 0 {
			t.Errorf("the ledger has %v, with the gaps %v", rows, s.log.Gaps(always))
		}
	}
}
