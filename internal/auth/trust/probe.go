package trust

import (
	"context"
	"crypto/tls"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"time"
)

const probeName = "probe.shufflefair.internal"

// A CertificateInfo is the public part of a node's credentials.
type CertificateInfo struct {
	Identity Identity  `json:"identity"`
	Expires  time.Time `json:"expires"`
	SignedBy string    `json:"signed_by"` // an authority's name
	Trusts   []string  `json:"trusts"`    // the names of the authorities that it trusts
}

// Describe returns what a Probe of this node would see.
func (n *Node) Describe() CertificateInfo {
	k := n.current()
	s := CertificateInfo{Identity: k.id, Expires: k.cert.Leaf.NotAfter, SignedBy: k.cert.Leaf.Issuer.CommonName}
	for _, root := range k.roots {
		s.Trusts = append(s.Trusts, root.Subject.CommonName)
	}
	return s
}

// Probe finds out which node listens at address with a ServerTLS, and checks its certificate against roots (PEM). Probe
// needs no credentials: it hangs up when asked for a client certificate, which the node logs as a refused connection.
func Probe(ctx context.Context, address string, roots []byte) (s CertificateInfo, err error) {
	certs, err := parseRoots(roots)
	if err != nil {
		return s, err
	}
	seenEnough := errors.New("seen enough")
	dialer := tls.Dialer{Config: &tls.Config{
		MinVersion:         tls.VersionTLS13,
		ServerName:         probeName,
		InsecureSkipVerify: true, // VerifyConnection replaces the built-in check.
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			cert := state.PeerCertificates[0]
			s.Expires = cert.NotAfter
			s.SignedBy = cert.Issuer.CommonName
			s.Identity, err = verify(cert, poolOf(certs))
			return err
		},
		GetClientCertificate: func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			for _, subject := range request.AcceptableCAs {
				s.Trusts = append(s.Trusts, commonName(subject))
			}
			return nil, seenEnough
		},
	}}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	switch {
	case err == nil:
		conn.Close()
		return s, errors.New("it asks for no certificate, so it is not a port between nodes")
	case errors.Is(err, seenEnough):
		return s, nil
	}
	return s, err
}

func commonName(subject []byte) string {
	var sequence pkix.RDNSequence
	var name pkix.Name
	_, _ = asn1.Unmarshal(subject, &sequence) // A subject that cannot be parsed gives an empty name.
	name.FillFromRDNSequence(&sequence)
	return name.CommonName
}
