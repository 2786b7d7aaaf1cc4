package registry

import (
	"hash/maphash"
	"iter"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// An archive holds one tenant's ended coflows, in the order in which they ended. A large cluster keeps millions, so they
// are packed in pages, which the garbage collector need not read and which snapshots share.
type archive struct {
	tenant    coflow.Tenant
	pages     []*page
	first     serial // of the oldest coflow, which is on the first page
	count     int
	entrances int // of all the coflows

	byHash map[uint32]serial // of the name
	byName map[string]serial // only those whose hash was taken
	views  uint64            // how many have been taken
}

// A serial numbers an archive's coflows, and wraps around.
type serial uint32

const perPage = 64

// A page has consecutive coflows of an archive, each laid out by appendEnded.
type page struct {
	data    []byte
	views   uint64         // The page may be changed only while its archive has had this many.
	highest coflow.Arrival // the highest order on this page and all earlier ones
	count   int
	bounds  [perPage + 1]uint32
}

func (p *page) packed(i int) []byte { return p.data[p.bounds[i]:p.bounds[i+1]] }

// nameSeed keeps a tenant from choosing names that collide. No answer depends on it.
var nameSeed = maphash.MakeSeed()

func hashName(name string) uint32 { return uint32(maphash.String(nameSeed, name)) }

func (a *archive) locate(n serial) (page, slot int) {
	return int(n-a.first+a.first%perPage) / perPage, int(n % perPage)
}

func (a *archive) packed(n serial) []byte {
	i, slot := a.locate(n)
	return a.pages[i].packed(slot)
}

func (a *archive) get(n serial) record { return unpackEnded(a.tenant, a.packed(n)) }

// named returns a copy of a coflow's record, or nil.
func (a *archive) named(name string) *record {
	if n, found := a.byName[name]; found {
		return new(a.get(n))
	}
	if n, found := a.byHash[hashName(name)]; found {
		if c := a.get(n); c.Name == name {
			return &c
		}
	}
	return nil
}

func (a *archive) addName(name string, n serial) {
	if a.byHash == nil {
		a.byHash, a.byName = map[uint32]serial{}, map[string]serial{}
	}
	hash := hashName(name)
	if _, taken := a.byHash[hash]; taken {
		a.byName[name] = n
	} else {
		a.byHash[hash] = n
	}
}

func (a *archive) removeName(name string) {
	if _, found := a.byName[name]; found {
		delete(a.byName, name)
	} else {
		delete(a.byHash, hashName(name))
	}
}

// writable returns a page that no view shares.
func (a *archive) writable(i int) *page {
	if a.pages[i].views != a.views {
		own := *a.pages[i]
		own.data, own.views = slices.Clone(own.data), a.views
		a.pages[i] = &own
	}
	return a.pages[i]
}

func (a *archive) add(c *record) serial {
	n := a.first + serial(a.count)
	i, slot := a.locate(n)
	if slot == 0 {
		fresh := &page{views: a.views}
		if i > 0 {
			last := a.pages[i-1]
			fresh.data, fresh.highest = make([]byte, 0, min(len(last.data)+perPage, 16<<10)), last.highest
		}
		a.pages = append(a.pages, fresh)
	}
	p := a.writable(i)
	p.data = appendEnded(p.data, c)
	p.count++
	p.bounds[p.count] = uint32(len(p.data))
	p.highest = max(p.highest, c.order())
	a.count++
	a.entrances += len(c.entrances)
	a.addName(c.Name, n)
	return n
}

// replace may change a coflow's name and its count.
func (a *archive) replace(n serial, formerName string, c *record) {
	i, slot := a.locate(n)
	p := a.writable(i)
	packed := appendEnded(make([]byte, 0, 256), c)
	growth := len(packed) - len(p.packed(slot))
	p.data = slices.Replace(p.data, int(p.bounds[slot]), int(p.bounds[slot+1]), packed...)
	for later := slot + 1; growth != 0 && later <= p.count; later++ {
		p.bounds[later] += uint32(growth)
	}
	if c.Name != formerName {
		a.removeName(formerName)
		a.addName(c.Name, n)
	}
}

func (a *archive) removeOldest() record {
	c := a.get(a.first)
	a.removeName(c.Name)
	a.entrances -= len(c.entrances)
	a.count--
	a.first++
	if a.first%perPage == 0 {
		a.pages[0] = nil
		a.pages = a.pages[1:]
	}
	return c
}

// An archiveView is an archive at one moment. It may be read while the archive changes.
type archiveView struct {
	tenant  coflow.Tenant
	pages   []*page
	removed int // how many of the first page's coflows are forgotten
}

func (a *archive) view() archiveView {
	a.views++
	return archiveView{a.tenant, slices.Clone(a.pages), int(a.first % perPage)}
}

func (v archiveView) firstSlot(page int) int {
	if page > 0 {
		return 0
	}
	return v.removed
}

// appendRuns appends the coflows as a snapshot has them.
func (v archiveView) appendRuns(runs []endedRun) []endedRun {
	run := endedRun{tenant: v.tenant}
	for i, p := range v.pages {
		if kept := p.data[p.bounds[v.firstSlot(i)]:]; len(kept) > 0 {
			run.parts = append(run.parts, kept)
		}
	}
	if run.parts == nil {
		return runs
	}
	return append(runs, run)
}

// backward yields packed coflows, the last to end first. It stops where all the rest have orders up to cutoff, which may rise.
func (v archiveView) backward(cutoff *coflow.Arrival) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i, p := range slices.Backward(v.pages) {
			for slot := p.count - 1; slot >= v.firstSlot(i); slot-- {
				if p.highest <= *cutoff || !yield(p.packed(slot)) {
					return
				}
			}
		}
	}
}
