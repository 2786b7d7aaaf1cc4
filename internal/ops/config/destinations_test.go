package config

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
)

func destinations(t *testing.T, texts ...string) Destinations {
	all := make(Destinations, len(texts))
	for i, text := range texts {
		if err := all[i].UnmarshalText([]byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	return all
}

func TestDestinationsAreReadAndWritten(t *testing.T) {
	for text, want := range map[string]string{
		"10.9.0.0/16:443":      "10.9.0.0/16:443",
		"10.9.0.7:9000-9010":   "10.9.0.7/32:9000-9010",
		"10.9.0.0/16":          "10.9.0.0/16",
		"0.0.0.0/0:1-65535":    "0.0.0.0/0",
		"[2001:db8::/32]:443":  "[2001:db8::/32]:443",
		"[2001:DB8::1]:443":    "[2001:db8::1/128]:443",
		"2001:db8::/32":        "2001:db8::/32",
		"s3.example.com:443":   "not an address",
		"":                     "not an address",
		"2001:db8::/32:443":    "not an address",
		"[fe80::1%eth0]:443":   "not an address",
		"[::ffff:10.0.0.1]:80": "not an address",
		"10.9.0.7/16:443":      "write 10.9.0.0/16",
		"10.9.0.0/16:":         "not a range of ports",
		"10.9.0.0/16:0":        "not a range of ports",
		"10.9.0.0/16:https":    "not a range of ports",
	} {
		var d Destination
		if err := d.UnmarshalText([]byte(text)); err != nil && !strings.Contains(err.Error(), want) || err == nil && d.String() != want {
			t.Errorf("%q gives %v and %v, want %q", text, d, err, want)
		}
	}
}

func TestANetworkHasThePortsOfThoseAroundIt(t *testing.T) {
	all := destinations(t, "10.0.0.0/8:443", "10.9.0.0/16:9000-9005", "10.9.0.0/16:9006", "10.9.0.7:80", "11.0.0.0/8:22", "[::/0]:1")
	for prefix, want := range map[string]string{"10.0.0.0/8": "443", "10.9.0.0/16": "443,9000-9006", "10.9.0.7/32": "80,443,9000-9006"} {
		if got := all.PortsAt(netip.MustParsePrefix(prefix)).String(); got != want {
			t.Errorf("%s has the ports %s, want %s", prefix, got, want)
		}
	}
	for port := range maxRangesAtOneIP - 2 {
		if err := all.Check(); err != nil {
			t.Fatal(err)
		}
		all = all.With(destinations(t, fmt.Sprint("10.0.0.0/8:", 2*port+1)))
	}
	if err := all.Check(); err == nil || !strings.Contains(err.Error(), "10.9.0.7/32 has 9 ranges") {
		t.Errorf("too many ranges give %v", err)
	}
}

func TestExternalServersNeedADefaultTenant(t *testing.T) {
	p := InPlace{Interfaces: []string{"eth0"}, External: destinations(t, "10.9.0.0/16:443")}
	if err := p.check(nil); err == nil || !strings.Contains(err.Error(), "default_tenant") {
		t.Errorf("got %v", err)
	}
	p.DefaultTenant = "other"
	if err := p.check(nil); err != nil {
		t.Error(err)
	}
}
