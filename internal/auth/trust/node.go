package trust

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// reloadPeriod is how stale a Node's view of its files may be.
const reloadPeriod = time.Second

// reloadPatience is how long callers wait for the files to be read.
const reloadPatience = 100 * time.Millisecond

// ErrImpostor marks a handshake that failed because of the peer's identity, and not because of the network.
var ErrImpostor = errors.New("peer refused")

// A Node is a running coordinator's or agent's own credentials. It is safe for concurrent use.
type Node struct {
	dir       string // empty if the credentials are in memory only
	keys      atomic.Pointer[keyring]
	reading   sync.Mutex
	lastRead  time.Time
	reloading atomic.Bool
	once      onceGenuine
	leaders   atomic.Pointer[clockReading] // the last that has been heard of the leader's wall clock
}

// NewNode uses credentials that are held in memory.
func NewNode(c Credentials) (*Node, error) {
	k, err := c.parse()
	if err != nil {
		return nil, err
	}
	n := &Node{lastRead: time.Now()}
	n.keys.Store(k)
	return n, nil
}

// LoadNode uses the credentials in dir, and follows changes to them with no restart.
func LoadNode(dir string) (*Node, error) {
	c, err := readCredentials(dir)
	if err != nil {
		return nil, fmt.Errorf("%w: copy this machine's directory from `shufflefair init`, or run `shufflefair join`", err)
	}
	c, err = c.revive(dir)
	if err != nil {
		return nil, fmt.Errorf("renewing the expired certificate in %s: %w", dir, err)
	}
	n, err := NewNode(c)
	if err != nil {
		return nil, fmt.Errorf("credentials in %s: %w", dir, err)
	}
	n.dir = dir
	return n, nil
}

// current returns the keyring, and first rereads the files if that is due. Reading on demand means that an idle Node does
// no work and needs no closing. Other callers wait meanwhile, because after an idle spell the keyring may be of any age.
// But a disk that hangs holds them up only once, and briefly.
func (n *Node) current() *keyring {
	n.reading.Lock()
	defer n.reading.Unlock()
	if n.dir != "" && time.Since(n.lastRead) >= reloadPeriod && n.reloading.CompareAndSwap(false, true) {
		n.lastRead = time.Now()
		done := make(chan struct{})
		go func() {
			defer close(done)
			defer n.reloading.Store(false)
			if err := n.reload(); err != nil {
				slog.Warn("keeping the credentials in use, as those on disk are unusable", "dir", n.dir, "err", err)
			}
		}()
		select {
		case <-done:
		case <-time.After(reloadPatience):
		}
	}
	return n.keys.Load()
}

func (n *Node) reload() error {
	c, err := readCredentials(n.dir)
	if err != nil {
		return err
	}
	return n.adopt(n.keys.Load(), c, func() error { return nil })
}

// install saves credentials and starts to use them.
func (n *Node) install(old *keyring, c Credentials) error {
	return n.adopt(old, c, func() error {
		if n.dir == "" {
			return nil
		}
		return c.replace(n.dir, old.text)
	})
}

// adopt checks c before anything is saved, so that a bad answer or a wrong step cannot lock a node out.
func (n *Node) adopt(old *keyring, c Credentials, save func() error) error {
	if c.equal(old.text) {
		return nil
	}
	k, err := c.parse()
	if err != nil {
		return err
	}
	if k.id != old.id {
		return fmt.Errorf("the new credentials name %v, and this is %v", k.id, old.id)
	}
	if err := save(); err != nil {
		return err
	}
	n.keys.Store(k)
	slog.Info("credentials changed", "expires", k.cert.Leaf.NotAfter, "signed_by", k.cert.Leaf.Issuer.CommonName, "authorities", len(k.roots))
	return nil
}

// Identity is who this node is. It never changes.
func (n *Node) Identity() Identity { return n.keys.Load().id }

// Roots is the PEM text of the authorities that this node trusts.
func (n *Node) Roots() []byte { return n.current().text.Roots }

// Expires is when this node's certificate runs out.
func (n *Node) Expires() time.Time { return n.current().cert.Leaf.NotAfter }

// ServerTLS accepts nodes of this cluster that have one of the roles. Peer then says which one has called.
func (n *Node) ServerTLS(roles ...Role) *tls.Config {
	server := n.mutualTLS(fmt.Sprintf("the role %v", roles), func(id Identity) bool { return slices.Contains(roles, id.Role) })
	// A probe is told which authorities this node trusts at the moment, which is how a rotation is watched.
	server.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName != probeName {
			return nil, nil
		}
		answer := server.Clone()
		answer.ClientCAs = n.current().pool
		return answer, nil
	}
	return server
}

// CoordinatorTLS dials the named coordinator, or any coordinator if name is empty.
func (n *Node) CoordinatorTLS(name string) *tls.Config {
	return n.mutualTLS("coordinator "+name, func(id Identity) bool { return id.Role == Coordinator && (name == "" || id.Name == name) })
}

func (n *Node) mutualTLS(wanted string, accept func(Identity) bool) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &n.current().cert, nil },
		GetClientCertificate:   func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &n.current().cert, nil },
		InsecureSkipVerify:     true, // VerifyConnection replaces the built-in check, which needs addresses and fixed roots.
		VerifyConnection: func(state tls.ConnectionState) error {
			verify := n.VerifyPeer
			if state.DidResume { // The session's first handshake has checked the certificate; see links.go.
				verify = Peer
			}
			id, err := verify(state)
			if err == nil && !accept(id) {
				err = fmt.Errorf("%w: wanted %s, and found %v", ErrImpostor, wanted, id)
			}
			return err
		},
	}
}

// VerifyPeer checks the certificate that the other end of a connection has shown, and says whom it names.
func (n *Node) VerifyPeer(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, fmt.Errorf("%w: it showed no certificate", ErrImpostor)
	}
	id, err := verify(state.PeerCertificates[0], n.current().pool)
	if err != nil {
		return Identity{}, fmt.Errorf("%w: %w", ErrImpostor, err)
	}
	return id, nil
}

// APITLS serves the client API, whose callers prove themselves with tokens. `curl --cacert ca.pem` verifies it.
func (n *Node) APITLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		NextProtos:     []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &n.current().cert, nil },
	}
}

// ClientTLS dials the client API of any coordinator whose authority is in roots (PEM), at any address.
func ClientTLS(roots []byte) (*tls.Config, error) {
	return ChangingClientTLS(func() []byte { return roots })
}

// ChangingClientTLS is a ClientTLS that asks for the roots at each handshake, and so outlives a rotation of the authority.
func ChangingClientTLS(roots func() []byte) (*tls.Config, error) {
	if _, err := parseRoots(roots()); err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // VerifyConnection replaces the built-in check.
		VerifyConnection: func(state tls.ConnectionState) error {
			certs, err := parseRoots(roots())
			if err != nil {
				return err
			}
			if _, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: poolOf(certs), DNSName: APIName}); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
	}, nil
}
