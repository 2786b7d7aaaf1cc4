package uplink

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// The directory travels in pages: page 0 holds all but the hosts, and each of the others a run of host numbers.
// A page is known by a digest of its contents and not by a version, so any leader can tell what an agent lacks,
// even after a restore, and a failover resends nothing.
const hostsPerPage = 32

func pageOf(h coflow.Host) uint32 { return 1 + uint32(h)/hostsPerPage }

// An edition is the directory at one moment, cut into pages. It never changes.
type edition struct {
	version  wire.Version
	standing *wire.Standing    // the member's, when it fetched the directory
	digests  []wire.PageDigest // sorted by number
	parts    [][]byte          // beside digests
}

func newEdition(d wire.Directory) *edition {
	e := &edition{version: d.Version}
	hosts := slices.SortedFunc(slices.Values(d.Hosts), func(a, b wire.HostEntry) int { return cmp.Compare(a.Host, b.Host) })
	d.Hosts = nil
	e.add(0, d)
	for len(hosts) > 0 {
		number, n := pageOf(hosts[0].Host), 1
		for n < len(hosts) && pageOf(hosts[n].Host) == number {
			n++
		}
		e.add(number, wire.Directory{Hosts: hosts[:n]})
		hosts = hosts[n:]
	}
	return e
}

func (e *edition) add(number uint32, part wire.Directory) {
	encoded := part.Append(nil)
	sum := sha256.Sum256(encoded)
	e.digests = append(e.digests, wire.PageDigest{Number: number, Digest: binary.BigEndian.Uint64(sum[:])})
	e.parts = append(e.parts, encoded)
}

// appendChanges appends the frames that bring the holder of some pages, sorted by number, up to this edition.
func (e *edition) appendChanges(dst []byte, held []wire.PageDigest) []byte {
	var pages []wire.Page
	for i := 0; i < len(e.digests) || len(held) > 0; {
		if i == len(e.digests) || len(held) > 0 && held[0].Number < e.digests[i].Number {
			pages = append(pages, wire.Page{PageDigest: wire.PageDigest{Number: held[0].Number}}) // now empty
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

// A replica is an agent's copy of the directory.
type replica struct {
	directory wire.Directory
	digests   []wire.PageDigest // sorted by number, and replaced rather than written to
}

// with returns the replica that results from replacing some pages.
func (r replica) with(pages []wire.Page) (replica, error) {
	digests := make(map[uint32]wire.PageDigest, len(r.digests))
	for _, d := range r.digests {
		digests[d.Number] = d
	}
	hosts := make(map[uint32][]wire.HostEntry, len(r.digests))
	for _, h := range r.directory.Hosts {
		hosts[pageOf(h.Host)] = append(hosts[pageOf(h.Host)], h)
	}
	next := replica{directory: r.directory}
	for _, page := range pages {
		var part wire.Directory
		if err := part.Decode(page.Part); err != nil {
			return r, fmt.Errorf("page %d of the directory: %w", page.Number, err)
		}
		digests[page.Number], hosts[page.Number] = page.PageDigest, part.Hosts
		if page.Number == 0 {
			next.directory = part
		} else if len(part.Hosts) == 0 {
			delete(digests, page.Number)
		}
	}
	next.directory.Hosts = nil
	for _, number := range slices.Sorted(maps.Keys(digests)) {
		next.digests = append(next.digests, digests[number])
		next.directory.Hosts = append(next.directory.Hosts, hosts[number]...)
	}
	return next, nil
}
