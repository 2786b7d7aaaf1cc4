package control

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// The directory travels in pages. Page 0 has its version and signature, and so goes with every change. Each of the next pages holds a
// run of host numbers, and the last one the tenants and tokens.
// A page is known by a digest of its contents and not by a version, so any leader can tell what an agent lacks,
// even after a restore, and a failover resends nothing.
const hostsPerPage, tenantsPage = 32, 1 << 31

// swapTenants exchanges what belongs on tenantsPage.
func swapTenants(a, b *wire.Directory) {
	a.Tenants, b.Tenants = b.Tenants, a.Tenants
	a.Owners, b.Owners = b.Owners, a.Owners
	a.RevokedTokens, b.RevokedTokens = b.RevokedTokens, a.RevokedTokens
	a.StandIns, b.StandIns = b.StandIns, a.StandIns
}

func listsNothing(d *wire.Directory) bool {
	return len(d.Hosts)+len(d.Tenants)+len(d.Owners)+len(d.RevokedTokens)+len(d.StandIns) == 0
}

func pageOf(h coflow.Host) uint32 { return 1 + uint32(h)/hostsPerPage }

// A pagedDirectory is the directory at one moment, cut into pages. It never changes.
type pagedDirectory struct {
	offer      wire.Offer
	leadership *wire.Leadership  // what the member claimed when it fetched the directory
	digests    []wire.PageDigest // sorted by number
	parts      [][]byte          // the encoded pages, in the order of digests
}

func paginate(d wire.Directory) *pagedDirectory {
	e := &pagedDirectory{offer: wire.Offer{Version: d.Version}}
	hosts := slices.SortedFunc(slices.Values(d.Hosts), func(a, b wire.HostEntry) int { return cmp.Compare(a.Host, b.Host) })
	var tenants wire.Directory
	d.Hosts = nil
	swapTenants(&d, &tenants)
	e.add(0, d)
	for len(hosts) > 0 {
		number := pageOf(hosts[0].Host)
		n := 1
		for n < len(hosts) && pageOf(hosts[n].Host) == number {
			n++
		}
		e.add(number, wire.Directory{Hosts: hosts[:n]})
		hosts = hosts[n:]
	}
	if !listsNothing(&tenants) {
		e.add(tenantsPage, tenants)
	}
	e.offer.Whole = wholeDigest(e.digests)
	return e
}

// A wholeDirectory is what one digest stands for. Listing the pages would take 7 KB from each of 20,000 hosts at a failover.
type wholeDirectory struct {
	digest uint64
	pages  []wire.PageDigest
}

// wholeDigest is never 0. A sum will do, since a page's contents tell its number.
func wholeDigest(pages []wire.PageDigest) (sum uint64) {
	for _, page := range pages {
		sum += page.Digest
	}
	return sum | 1
}

func (e *pagedDirectory) add(number uint32, part wire.Directory) {
	encoded := part.Append(nil)
	sum := sha256.Sum256(encoded)
	e.digests = append(e.digests, wire.PageDigest{Number: number, Digest: binary.BigEndian.Uint64(sum[:])})
	e.parts = append(e.parts, encoded)
}

// appendChanges appends the frames that bring an agent up to date. The agent holds the pages in held, sorted by number.
func (e *pagedDirectory) appendChanges(dst []byte, held []wire.PageDigest) []byte {
	var pages []wire.Page
	for i := 0; i < len(e.digests) || len(held) > 0; {
		if i == len(e.digests) || len(held) > 0 && held[0].Number < e.digests[i].Number {
			pages = append(pages, wire.Page{PageDigest: wire.PageDigest{Number: held[0].Number}}) // The page is now empty.
			held = held[1:]
			continue
		}
		if len(held) == 0 || held[0] != e.digests[i] {
			pages = append(pages, wire.Page{PageDigest: e.digests[i], Part: e.parts[i]})
		}
		if len(held) > 0 && held[0].Number == e.digests[i].Number {
			held = held[1:]
		}
		i++
	}
	for i := range pages {
		pages[i].Last = i == len(pages)-1
		dst = wire.AppendFrame(dst, framePage, pages[i].Append)
	}
	return dst
}

// A directoryCopy is an agent's copy of the directory.
type directoryCopy struct {
	directory wire.Directory
	digests   []wire.PageDigest // sorted by number, and replaced rather than written to
}

// with returns the copy that results from replacing some pages. It copies the other hosts, and neither decodes nor indexes them.
func (r directoryCopy) with(pages []wire.Page) (directoryCopy, error) {
	if !slices.IsSortedFunc(pages, func(a, b wire.Page) int { return cmp.Compare(a.Number, b.Number) }) {
		return r, fmt.Errorf("%w: the directory's pages are out of order", wire.ErrMalformed)
	}
	next, oldHosts, oldDigests := directoryCopy{directory: r.directory}, r.directory.Hosts, r.digests
	hosts := slices.Grow([]wire.HostEntry(nil), len(oldHosts))
	for _, page := range pages {
		var part wire.Directory
		if err := part.Decode(page.Part); err != nil {
			return r, fmt.Errorf("page %d of the directory: %w", page.Number, err)
		}
		var earlierHosts []wire.HostEntry
		var earlierDigests []wire.PageDigest
		earlierHosts, oldHosts = aroundPage(oldHosts, page.Number, func(h *wire.HostEntry) uint32 { return pageOf(h.Host) })
		earlierDigests, oldDigests = aroundPage(oldDigests, page.Number, func(d *wire.PageDigest) uint32 { return d.Number })
		hosts, next.digests = append(append(hosts, earlierHosts...), part.Hosts...), append(next.digests, earlierDigests...)
		if page.Number == 0 || !listsNothing(&part) {
			next.digests = append(next.digests, page.PageDigest)
		}
		if page.Number == 0 || page.Number == tenantsPage {
			swapTenants(&next.directory, &part)
		}
		if page.Number == 0 {
			next.directory = part
		}
	}
	next.directory.Hosts, next.digests = append(hosts, oldHosts...), append(next.digests, oldDigests...)
	if len(next.directory.Hosts) == 0 {
		next.directory.Hosts = nil
	}
	return next, nil
}

// aroundPage returns the parts of a sorted list that belong to earlier pages, and to later ones.
func aroundPage[T any](list []T, page uint32, pageOf func(*T) uint32) (earlier, later []T) {
	first := sort.Search(len(list), func(i int) bool { return pageOf(&list[i]) >= page })
	end := sort.Search(len(list), func(i int) bool { return pageOf(&list[i]) > page })
	return list[:first], list[end:]
}
