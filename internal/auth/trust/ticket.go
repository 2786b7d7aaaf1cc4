package trust

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A ticket is "sft1" and then, in unpadded URL base64:
//
//	claims       56 bytes   big-endian: coflow 8, tenant 4, weight 8, width 4, inherited 8, life 8, token 8, expiry 8
//	signature    64 bytes   Ed25519, of the claims and the extension, by the ticket key
//	key          32 bytes   the ticket key, which is its own id
//	key expiry    8 bytes
//	endorsement  ASN.1      ECDSA, of the key, its expiry and its scope, by the cluster's authority
//	extension    37 bytes   arrival 8, quota 8, home 4, flags 1, branch 8, epoch 8; what is missing at the end reads as zeros
//
// Only a standing ticket has a token. A coflow's has its turnover in the first 4 bytes of that place.
// The branch and the epoch are there only if their flags are set. An older ticket for connections may list hosts in their place.
//
// Since a ticket carries its key, a coordinator can change keys at any moment and tell nobody. A coordinator's key has no
// scope, and may sign any ticket. That of a home is in quota.go.
const (
	ticketPrefix  = "sft1"
	claimsSize    = 56
	extensionSize = 37
	signedSize    = claimsSize + ed25519.SignatureSize
	keySize       = ed25519.PublicKeySize + 8

	// These are the flags.
	opensConnections, hasEpoch, hasBranch = 1, 2, 4

	endorsementLabel = "shufflefair ticket key"

	// MaxTicket bounds a ticket's length.
	MaxTicket = 364
)

const (
	// TicketLifetime outlasts 40 TB through one 25 Gbps port at a tenth of its speed (36 hours), and any likely error of a clock.
	TicketLifetime = 14 * 24 * time.Hour
	// ticketKeyLifetime is how long one key signs. The key lives in one coordinator's memory only.
	ticketKeyLifetime = time.Hour
	// maxRemembered bounds the tickets that a node need not check again.
	maxRemembered = 1024
)

// The reasons to refuse a ticket. None quotes the ticket, which is a secret.
var (
	ErrTicketMalformed = errors.New("malformed ticket: pass on the whole string that registration returned")
	ErrTicketForged    = errors.New("forged ticket: this cluster did not sign it")
	ErrTicketExpired   = errors.New("expired ticket: register again under the same name for a fresh one")
)

type claims struct {
	Ticket coflow.Ticket
	Expiry int64 // in Unix seconds
}

// pack returns the claims and the extension.
func (c claims) pack() []byte {
	t, order := c.Ticket, binary.BigEndian
	if !t.Coflow.Standing() {
		t.Token = uint64(t.Turnover) << 32
	}
	b := order.AppendUint32(order.AppendUint64(make([]byte, 0, claimsSize+extensionSize), uint64(t.Coflow)), uint32(t.Tenant))
	b = order.AppendUint32(order.AppendUint64(b, math.Float64bits(t.Weight)), t.Width)
	for _, n := range [...]uint64{uint64(t.Inherited), uint64(t.Life), t.Token, uint64(c.Expiry), uint64(t.Arrival), uint64(t.Origin.Quota)} {
		b = order.AppendUint64(b, n)
	}
	b = order.AppendUint32(b, uint32(t.Origin.Home))
	flags := len(b)
	b = append(b, 0)
	if t.Connections {
		b[flags] |= opensConnections
	}
	if t.Branch != 0 {
		b[flags] |= hasBranch
		b = order.AppendUint64(b, uint64(t.Branch))
	}
	if t.Epoch != 0 {
		b[flags] |= hasEpoch
		b = order.AppendUint64(b, t.Epoch)
	}
	return b
}

func unpackClaims(signed []byte) claims {
	var padded [claimsSize + extensionSize + 7]byte
	copy(padded[:], signed)
	at := 0
	next := func(size int) uint64 {
		at += size
		return binary.BigEndian.Uint64(padded[at-size:]) >> (64 - 8*size)
	}
	t := coflow.Ticket{
		Coflow: coflow.ID(next(8)), Tenant: coflow.Tenant(next(4)), Weight: math.Float64frombits(next(8)), Width: uint32(next(4)),
		Inherited: coflow.Bytes(next(8)), Life: coflow.Life(next(8)), Token: next(8),
	}
	expiry := int64(next(8))
	t.Arrival, t.Origin = coflow.Arrival(next(8)), coflow.Origin{Quota: coflow.ID(next(8)), Home: coflow.Host(next(4))}
	flags := next(1)
	t.Connections = flags&opensConnections != 0 || flags == 0 && padded[at] != 0
	if flags&hasBranch != 0 {
		t.Branch = coflow.Branch(next(8))
	}
	if flags&hasEpoch != 0 {
		t.Epoch = next(8)
	}
	if !t.Coflow.Standing() {
		t.Token, t.Turnover = 0, uint32(t.Token>>32)
	}
	return claims{t, expiry}
}

// signWith returns the ticket that makes these claims.
func (c claims) signWith(private ed25519.PrivateKey, endorsed []byte) string {
	signed := c.pack()
	raw := slices.Concat(signed[:claimsSize], ed25519.Sign(private, signed), endorsed, signed[claimsSize:])
	return ticketPrefix + base64.RawURLEncoding.EncodeToString(raw)
}

// A decodedTicket has not been checked.
type decodedTicket struct {
	claims
	signed, signature []byte
	endorsed          []byte // the key, its expiry and the endorsement
}

// ticketKeys is the part of a keyring that changes. A reload starts it afresh, so a withdrawn authority is forgotten.
type ticketKeys struct {
	mu       sync.Mutex
	private  ed25519.PrivateKey
	endorsed []byte // the key, its expiry and the endorsement
	drawn    time.Time
	checked  map[string]claims
	genuine  map[string]struct{}           // the endorsed keys that have been verified, each with its scope
	proved   [2]map[[sha256.Size]byte]bool // the same with their proofs, the newer generation first
}

// SignTicket makes the ticket for a coflow, valid from now for TicketLifetime. Only a coordinator can.
func (n *Node) SignTicket(t coflow.Ticket, now time.Time) (string, error) {
	return n.SignTicketFor(t, now, TicketLifetime)
}

// SignTicketFor is like SignTicket, for a ticket with a shorter life.
func (n *Node) SignTicketFor(t coflow.Ticket, now time.Time, life time.Duration) (string, error) {
	private, endorsed, err := n.current().ticketKey(now)
	if err != nil {
		return "", err
	}
	t.Origin = coflow.Origin{}
	return claims{t, now.Add(life).Unix()}.signWith(private, endorsed), nil
}

func (k *keyring) ticketKey(now time.Time) (private ed25519.PrivateKey, endorsed []byte, err error) {
	if k.authority == nil {
		return nil, nil, errNotCoordinator
	}
	t := &k.tickets
	t.mu.Lock()
	defer t.mu.Unlock()
	// The key expires by the wall clock, which may have been set since. So Round drops the monotonic reading.
	if now.Round(0).Sub(t.drawn).Abs() >= ticketKeyLifetime {
		public, private, _ := ed25519.GenerateKey(nil) // The system's random generator cannot fail.
		endorsed, err := k.endorse(public, now.Add(ticketKeyLifetime+TicketLifetime), nil)
		if err != nil {
			return nil, nil, err
		}
		t.private = private
		t.endorsed = endorsed
		t.drawn = now
	}
	return t.private, t.endorsed, nil
}

// endorse returns a key with its expiry and its endorsement.
func (k *keyring) endorse(public []byte, expiry time.Time, scope []byte) ([]byte, error) {
	key := binary.BigEndian.AppendUint64(slices.Clone(public), uint64(expiry.Unix()))
	endorsement, err := sign(k.authority.key, endorsementLabel, slices.Concat(key, scope))
	return append(key, endorsement...), err
}

// CheckTicket returns what a genuine, unexpired ticket says. It asks no one, and is cheap for a ticket that it has seen.
func (n *Node) CheckTicket(ticket string, now time.Time) (coflow.Ticket, error) {
	k := n.current()
	k.tickets.mu.Lock()
	c, seen := k.tickets.checked[ticket]
	k.tickets.mu.Unlock()
	if !seen {
		var err error
		if c, err = k.verifyTicket(ticket); err != nil {
			return coflow.Ticket{}, err
		}
		k.tickets.remember(ticket, c)
		n.once.add(ticket, c.Ticket)
	}
	if now.Unix() > c.Expiry && n.leaderHasPassed(c) {
		return coflow.Ticket{}, fmt.Errorf("%w (coflow %d, valid until %s)", ErrTicketExpired, c.Ticket.Coflow, time.Unix(c.Expiry, 0).UTC().Format(time.RFC3339))
	}
	return c.Ticket, nil
}

// A clockReading is what another machine's wall clock showed at a moment on this one's monotonic clock.
type clockReading struct {
	shown time.Time
	at    time.Time
	lag   time.Duration
}

// HearLeadersClock keeps tickets valid for as long as the leader's clock says, even if this node's is ahead.
// Coflows' tickets last longer by lag. Standing ones must not, since their tokens' ends go by the leader's clock.
func (n *Node) HearLeadersClock(shown time.Time, lag time.Duration) {
	n.leaders.Store(&clockReading{shown, time.Now(), lag})
}

// leaderHasPassed also reports true if no leader has been heard.
func (n *Node) leaderHasPassed(c claims) bool {
	heard := n.leaders.Load()
	if heard == nil {
		return true
	}
	now := heard.shown.Add(time.Since(heard.at))
	if !c.Ticket.Coflow.Standing() {
		now = now.Add(-heard.lag)
	}
	return now.Unix() > c.Expiry
}

func (k *keyring) verifyTicket(ticket string) (claims, error) {
	d, err := decodeTicket(ticket)
	if err != nil {
		return claims{}, err
	}
	if !k.endorses(d.endorsed, d.Ticket) || !ed25519.Verify(d.endorsed[:ed25519.PublicKeySize], d.signed, d.signature) {
		return claims{}, ErrTicketForged
	}
	return claims{d.Ticket, min(d.Expiry, keyExpiry(d.endorsed))}, nil
}

func keyExpiry(endorsed []byte) int64 {
	return int64(binary.BigEndian.Uint64(endorsed[ed25519.PublicKeySize:]))
}

// Issuer names the authority that has signed this node's certificate. While one replaces another, that is the one which stays
// as soon as the node has renewed.
func (n *Node) Issuer() string {
	k := n.current()
	return k.nameRoot(func(root *x509.Certificate) bool { return k.cert.Leaf.CheckSignatureFrom(root) == nil })
}

// TicketIssuer is like Issuer, for the authority that has endorsed a ticket's key. It is empty if no trusted one has.
func (n *Node) TicketIssuer(ticket string) string {
	d, err := decodeTicket(ticket)
	if err != nil {
		return ""
	}
	return n.current().nameRoot(func(root *x509.Certificate) bool { return endorsedBy(root, d.endorsed, scopeOf(d.Ticket)) })
}

func endorsedBy(root *x509.Certificate, endorsed, scope []byte) bool {
	return signedBy(root, endorsementLabel, slices.Concat(endorsed[:keySize], scope), endorsed[keySize:])
}

func (k *keyring) nameRoot(chosen func(*x509.Certificate) bool) string {
	if i := slices.IndexFunc(k.roots, chosen); i >= 0 {
		return string(k.roots[i].RawSubjectPublicKeyInfo)
	}
	return ""
}

// endorses reports whether a trusted authority has let a key sign a ticket. It caches each success, because this check
// costs more than the rest of a ticket, and would delay each coflow's first byte.
func (k *keyring) endorses(endorsed []byte, ticket coflow.Ticket) bool {
	if !withinQuota(ticket) {
		return false
	}
	t, scope := &k.tickets, scopeOf(ticket)
	entry := string(endorsed) + string(scope)
	t.mu.Lock()
	_, genuine := t.genuine[entry]
	t.mu.Unlock()
	if genuine || !slices.ContainsFunc(k.roots, func(root *x509.Certificate) bool { return endorsedBy(root, endorsed, scope) }) {
		return genuine
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.genuine == nil || len(t.genuine) >= maxRemembered {
		t.genuine = map[string]struct{}{}
	}
	t.genuine[entry] = struct{}{}
	return true
}

func (t *ticketKeys) remember(ticket string, c claims) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.checked == nil || len(t.checked) >= maxRemembered {
		t.checked = map[string]claims{}
	}
	t.checked[ticket] = c
}

// onceGenuine has the latest tickets that have been genuine under any keyring, in two generations, the newer first.
type onceGenuine struct {
	mu      sync.Mutex
	tickets [2]map[string]coflow.Ticket
}

func (o *onceGenuine) add(ticket string, t coflow.Ticket) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.tickets[0] == nil || len(o.tickets[0]) >= maxRemembered {
		o.tickets = [2]map[string]coflow.Ticket{{}, o.tickets[0]}
	}
	o.tickets[0][ticket] = t
}

// WasGenuine is like CheckTicket, but also takes a ticket that has expired, or that this node checked before its authority
// was retired. Such a ticket must give no access.
func (n *Node) WasGenuine(ticket string) (coflow.Ticket, bool) {
	if t, err := n.CheckTicket(ticket, time.Time{}); err == nil {
		return t, true
	}
	n.once.mu.Lock()
	defer n.once.mu.Unlock()
	t, known := n.once.tickets[0][ticket]
	if !known {
		t, known = n.once.tickets[1][ticket]
	}
	return t, known
}

// ReadTicket returns what a ticket claims and checks nothing. It is for clients, which hold their own tickets, and for
// choosing which tickets to check.
func ReadTicket(ticket string) (coflow.Ticket, error) {
	d, err := decodeTicket(ticket)
	return d.Ticket, err
}

func decodeTicket(ticket string) (d decodedTicket, err error) {
	text, ok := strings.CutPrefix(ticket, ticketPrefix)
	if !ok || len(ticket) > MaxTicket {
		return d, ErrTicketMalformed
	}
	const lengthAt = signedSize + keySize + 1 // of the endorsement's contents
	raw, err := base64.RawURLEncoding.Strict().DecodeString(text)
	if err != nil || len(raw) <= lengthAt {
		return d, ErrTicketMalformed
	}
	end := min(lengthAt+1+int(raw[lengthAt]), len(raw))
	d.signed, d.signature, d.endorsed = slices.Concat(raw[:claimsSize], raw[end:]), raw[claimsSize:signedSize], raw[signedSize:end]
	d.claims = unpackClaims(d.signed)
	return d, nil
}
