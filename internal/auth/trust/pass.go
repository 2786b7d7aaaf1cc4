package trust

import (
	"crypto/x509"
	"encoding/base64"
	"slices"
	"strings"
)

// A pass is what an agent shows to the coordinators' API in place of a token. It keeps the agent out of the bounds that
// strangers share, and lets it hand over the tickets that it has signed. It is the prefix, a certificate, a comma, and a
// signature by that certificate's key, both in base64.
const (
	passPrefix = "sfh1"
	passLabel  = "shufflefair pass"
	callLabel  = "shufflefair relayed call"
)

// Pass returns this node's pass.
func (n *Node) Pass() string { return n.current().pass() }

// PassFor returns a pass that is good for one call alone, so that another host may hold it.
func (n *Node) PassFor(call []byte) string { return n.current().passFor(callLabel, call) }

func (k *keyring) makePass() string { return k.passFor(passLabel, nil) }

func (k *keyring) passFor(label string, call []byte) string {
	signature, _ := sign(k.key, label, slices.Concat(k.cert.Leaf.Raw, call)) // The system's random generator cannot fail.
	return passPrefix + base64.RawURLEncoding.EncodeToString(k.cert.Leaf.Raw) + "," + base64.RawURLEncoding.EncodeToString(signature)
}

// IsPass reports whether a token has the form of a pass. That proves nothing.
func IsPass(token string) bool { return strings.HasPrefix(token, passPrefix) }

// CheckPass returns the node of this cluster that has made a pass, or else the zero Identity.
func (n *Node) CheckPass(pass string) Identity { return n.checkPass(passLabel, nil, pass) }

// CheckPassFor is CheckPass for the result of PassFor.
func (n *Node) CheckPassFor(call []byte, pass string) Identity {
	return n.checkPass(callLabel, call, pass)
}

func (n *Node) checkPass(label string, call []byte, pass string) Identity {
	text, isPass := strings.CutPrefix(pass, passPrefix)
	certText, signatureText, _ := strings.Cut(text, ",")
	der, _ := base64.RawURLEncoding.DecodeString(certText) // What cannot be decoded fails the checks below.
	signature, _ := base64.RawURLEncoding.DecodeString(signatureText)
	cert, err := x509.ParseCertificate(der)
	if !isPass || err != nil {
		return Identity{}
	}
	id, err := verify(cert, n.current().pool)
	if err != nil || !signedBy(cert, label, slices.Concat(der, call), signature) {
		return Identity{}
	}
	return id
}
