package wire

import (
	"math"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

func walkRange(r *compat.Range, f *fields) {
	integer(f, 1, &r.Oldest)
	integer(f, 2, &r.Newest)
}

// A Leadership is a coordinator's statement of whether it leads.
type Leadership struct {
	Protocols   compat.Range // that the coordinator speaks
	Leading     bool
	Epoch, Term uint64      // if leading
	Life        coflow.Life // if leading
	Relayed     bool        // The statement is the leader's, and is repeated by a follower that relays to it.
}

// Append appends the statement's encoding.
func (s *Leadership) Append(dst []byte) []byte { return encode(dst, s, (*Leadership).walk) }

// Decode overwrites the statement.
func (s *Leadership) Decode(src []byte) error { return decode(src, s, (*Leadership).walk) }

func (s *Leadership) walk(f *fields) {
	boolean(f, 2, &s.Leading)
	integer(f, 3, &s.Epoch)
	integer(f, 4, &s.Term)
	nested(f, 5, &s.Protocols, walkRange)
	integer(f, 6, &s.Life)
	boolean(f, 7, &s.Relayed)
}

// A Hello is an agent's first message to the coordinator that it believes to be the leader.
type Hello struct {
	Address   string       // where peers reach the agent
	Aliases   string       // see machine.JoinAliases
	Build     string       // the version of its software
	Protocols compat.Range // that the agent speaks
	// Pages lists the pages of the directory that the agent holds. An agent that wants no directory lists none.
	Pages []PageDigest
	// Whole, unless it is 0, takes the place of Pages. The agent holds the directory that the member has offered with this digest.
	Whole uint64
}

// A PageDigest is a hash of the contents of one page of the directory.
type PageDigest struct {
	Number uint32
	Digest uint64
}

// Append appends the hello's encoding.
func (h *Hello) Append(dst []byte) []byte { return encode(dst, h, (*Hello).walk) }

// Decode overwrites the hello.
func (h *Hello) Decode(src []byte) error { return decode(src, h, (*Hello).walk) }

func (h *Hello) walk(f *fields) {
	text(f, 1, &h.Address)
	text(f, 2, &h.Build)
	rows(f, 3, &h.Pages, (*PageDigest).pack, (*PageDigest).unpack)
	nested(f, 5, &h.Protocols, walkRange)
	integer(f, 6, &h.Whole)
	text(f, 7, &h.Aliases)
}

func (p *PageDigest) pack(r *row) int {
	r[0] = uint64(p.Number)
	r[1] = p.Digest
	return 2
}

func (p *PageDigest) unpack(r *row) bool {
	p.Number = uint32(r[0])
	p.Digest = r[1]
	return r[0] <= math.MaxUint32
}

// A SetupVersion orders the states of the cluster's setup. Zero stands for a node's configuration file, which any
// setup replaces.
type SetupVersion struct {
	Epoch    uint64 // raised when the cluster is formed, and by a restore
	Revision uint64 // rises with each change of the setup
}

// After reports whether v is newer than other.
func (v SetupVersion) After(other SetupVersion) bool {
	return v.Epoch > other.Epoch || v.Epoch == other.Epoch && v.Revision > other.Revision
}

// Append appends the version's encoding.
func (v *SetupVersion) Append(dst []byte) []byte { return encode(dst, v, (*SetupVersion).walk) }

// Decode overwrites the version.
func (v *SetupVersion) Decode(src []byte) error { return decode(src, v, (*SetupVersion).walk) }

func (v *SetupVersion) walk(f *fields) {
	integer(f, 1, &v.Epoch)
	integer(f, 2, &v.Revision)
}

// An Offer tells an agent which directory a member has.
type Offer struct {
	Version SetupVersion
	Whole   uint64 // a digest of all its pages
}

// Append appends the offer's encoding.
func (o *Offer) Append(dst []byte) []byte { return encode(dst, o, (*Offer).walk) }

// Decode overwrites the offer.
func (o *Offer) Decode(src []byte) error { return decode(src, o, (*Offer).walk) }

func (o *Offer) walk(f *fields) {
	o.Version.walk(f)
	integer(f, 3, &o.Whole)
}

// A Directory is what every agent needs to know of the cluster. Once shared, it is never written to.
type Directory struct {
	Members       []string    // where agents reach the coordinators
	Unlinked      uint8       // how many of those each agent leaves out; see package reach
	RevokedTokens []uint64    // by their fingerprints, as in coflow.Ticket, or by their short fingerprints; see trust.ShortFingerprint
	Hosts         []HostEntry // sorted by number
	Version       SetupVersion
	Settings      coflow.Settings
	Tenants       []TenantEntry
	Owners        []coflow.OwnerRule
	Life          coflow.Life
	// Numbers are given out in rising order, and never twice. So a host or tenant that is not listed is revoked if its number
	// is below these: it was removed, or a restore has undone it. With a higher number it may be newer than this directory.
	NextHost   coflow.Host
	NextTenant coflow.Tenant
	Forks      coflow.Forks // They tell the holder of a number from one that a restore has undone.
	// KeepsAlive means nothing. The signatures of the directories that agents of protocol 13 have stored cover it.
	KeepsAlive bool
	// ListsStandIns says that the cluster has lost history, and with it perhaps the stand-ins that some JWTs' tickets name.
	// A ticket from an earlier epoch is then void unless its own is among StandIns.
	ListsStandIns bool
	StandIns      []uint64
	// Signature is a coordinator's, and covers the other fields. It lets agents pass a directory on without having to trust each other.
	Signature string
}

// Signed returns the bytes that the signature covers.
func (d Directory) Signed() []byte {
	d.Signature = ""
	return d.Append(nil)
}

// A HostEntry says who a host is and where to reach it.
type HostEntry struct {
	Host    coflow.Host
	Name    string
	Address string // of its data port
	Aliases string // see machine.JoinAliases
	Drained bool   // the host takes no new coflows
	Expired bool   // the host has been silent for so long that its address may be another's
	// Capacity is that of each port, or 0 if the operator has left it to the agent's configuration.
	Capacity coflow.Rate
	Mode     coflow.Mode // the host's own mode, or 0 if it follows the cluster's
	// NameInDNS says that the host chose its own name, and that programs may mean a machine by it.
	NameInDNS bool
	Latecomer bool        // another host was on its machine first, and is the one that programs mean by that
	Rack      string      // or empty
	Uplink    coflow.Rate // of that rack, or 0
	Released  bool        // it is Drained, and connections that nobody claims run unscheduled to and from it
}

// Append appends the directory's encoding, which also suits an agent's copy on disk.
func (d *Directory) Append(dst []byte) []byte { return encode(dst, d, (*Directory).walk) }

// Decode overwrites the directory.
func (d *Directory) Decode(src []byte) error { return decode(src, d, (*Directory).walk) }

func (d *Directory) walk(f *fields) {
	list(f, 1, &d.Members, func(address *string, f *fields) { text(f, 1, address) })
	list(f, 3, &d.Hosts, (*HostEntry).walk)
	nested(f, 4, &d.Version, (*SetupVersion).walk)
	nested(f, 5, &d.Settings, walkSettings)
	text(f, 6, &d.Signature)
	list(f, 7, &d.Tenants, walkTenantEntry)
	integer(f, 8, &d.Life)
	list(f, 9, &d.RevokedTokens, func(fingerprint *uint64, f *fields) { integer(f, 1, fingerprint) })
	integer(f, 10, &d.NextHost)
	integer(f, 11, &d.NextTenant)
	integer(f, 15, &d.Unlinked)
	boolean(f, 16, &d.KeepsAlive)
	boolean(f, 17, &d.ListsStandIns)
	list(f, 18, &d.StandIns, func(fingerprint *uint64, f *fields) { integer(f, 1, fingerprint) })
	list(f, 19, (*[]coflow.Fork)(&d.Forks), func(fork *coflow.Fork, f *fields) {
		integer(f, 1, &fork.Branch)
		integer(f, 2, &fork.FirstHost)
		integer(f, 3, &fork.FirstTenant)
	})
	list(f, 25, &d.Owners, func(r *coflow.OwnerRule, f *fields) {
		text(f, 1, &r.Kind)
		text(f, 2, &r.Name)
		text(f, 3, &r.Owner)
	})
}

// A TenantEntry gives an agent a tenant's terms, and lets it schedule that tenant's connections that come with no ticket.
type TenantEntry = coflow.TenantEntry

func walkTenantEntry(e *TenantEntry, f *fields) {
	integer(f, 1, &e.Tenant)
	text(f, 2, &e.Name)
	double(f, 3, &e.Weight)
	double(f, 4, &e.Min.Rate)
	double(f, 5, &e.Min.Part)
	double(f, 6, &e.Cap.Rate)
	double(f, 7, &e.Cap.Part)
}

func (e *HostEntry) walk(f *fields) {
	integer(f, 1, &e.Host)
	text(f, 2, &e.Name)
	text(f, 3, &e.Address)
	boolean(f, 4, &e.Drained)
	double(f, 6, &e.Capacity)
	boolean(f, 7, &e.Expired)
	integer(f, 8, &e.Mode)
	boolean(f, 9, &e.NameInDNS)
	text(f, 10, &e.Rack)
	double(f, 11, &e.Uplink)
	boolean(f, 12, &e.Latecomer)
	text(f, 13, &e.Aliases)
	boolean(f, 30, &e.Released)
}

// A Page replaces one part of an agent's directory.
type Page struct {
	PageDigest
	Part []byte // an encoded Directory that holds just this page's contents
	Last bool   // with this page the directory is up to date
}

// Append appends the page's encoding.
func (p *Page) Append(dst []byte) []byte { return encode(dst, p, (*Page).walk) }

// Decode overwrites the page.
func (p *Page) Decode(src []byte) error { return decode(src, p, (*Page).walk) }

func (p *Page) walk(f *fields) {
	integer(f, 1, &p.Number)
	integer(f, 2, &p.Digest)
	text(f, 3, &p.Part)
	boolean(f, 4, &p.Last)
}
