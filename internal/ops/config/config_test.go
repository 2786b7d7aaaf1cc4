package config

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

const example = `cluster = "prod"
tunnel_ports = ["7337", "40000-40100"]
[settings]
slice = 0.2
lease = "3s"
policy = "default"
[[coordinators]]
name = "c1"
api = "c1.example.com:7400"
raft = "10.0.0.1:7401"
agents = "10.0.0.1:7402"
[[tenants]]
name = "etl"
weight = 2.0
[[hosts]]
name = "h0"
number = 0
address = "10.0.1.1:7403"
capacity = "25Gbps"
[[hosts]]
name = "h1"
number = 1
address = "10.0.1.2:7403"
capacity = "100Mbps"
`

func initExample(t *testing.T) (Layout, *Cluster, *Secrets) {
	c, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	secrets, err := Init(dir, c)
	if err != nil {
		t.Fatal(err)
	}
	return Layout(dir), c, secrets
}

func TestMistakesSayHowToMendThem(t *testing.T) {
	for _, c := range [][3]string{
		{`slice = 0.2`, `slise = 0.2`, "line 4: unknown key settings.slise"},
		{`slice = 0.2`, `slice = 0.5`, "between 0.01 and 0.4"},
		{`slice = 0.2`, `slice = nan`, "between 0.01 and 0.4"},
		{`"3s"`, `"3"`, "line 5: \"3\" is not a duration"},
		{`"25Gbps"`, `10_000_000_000`, `line 19: "10_000_000_000" is not a rate, as it has no unit`},
		{`slice = 0.2`, "slice = 0.2\nSlice = 0.3", "slice and Slice are one key"},
		{`slice = 0.2`, `variant = 0`, "unknown key settings.variant"},
		{`"25Gbps"`, `1e10`, "has no unit"},
		{`"3s"`, `3_000_000_000`, `line 5: "3_000_000_000" is not a duration, as it has no unit`},
		{`[[tenants]]`, "[admission]\nkeep_ended = 600\n[[tenants]]", "has no unit"},
		{`"default"`, `1`, "use one of default, fair"},
		{`slice = 0.2`, `slice = "0.2"`, "line 4: settings.slice must be a number"},
		{`number = 1`, `number = -1`, "hosts.number must be a whole number"},
		{`number = 1`, `number = 1.5`, "hosts.number must be a whole number"},
		{`"h1"`, `1`, "hosts.name must be text in quotes"},
		{`[settings]`, "dscp = 10\n[settings]", "dscp must be a list of whole numbers"},
		{`[settings]`, "dscp = [10, 64]\n[settings]", "give two code points from 1 to 63"},
		{`[settings]`, `[[settings]]`, "settings must be a table"},
		{`[[tenants]]`, "[in_place]\ninterfaces = 'eth0'\n[[tenants]]", "in_place.interfaces must be a list"},
		{`10.0.1.2:7403`, `10.0.1.2 :7403`, "look for a space"},
		{`10.0.1.2:7403`, `node 2:7403`, "look for a space"},
		{`10.0.1.2:7403`, `10.0.1.256:7403`, "a wrong number"},
		{`10.0.1.2:7403`, `[::ffff:10.0.1.1]:7403`, `taken by host "h0"`},
		{`10.0.1.2:7403`, `C1.example.com.:7400`, `taken by coordinator "c1" api`},
		{`"default"`, `"fifo"`, "use one of default, fair"},
		{`"25Gbps"`, `"25GB"`, "write it like 25Gbps"},
		{`"25Gbps"`, `"0Gbps"`, "set it between 100Kbps and 10Tbps"},
		{`capacity = "25Gbps"`, ``, `host "h0": capacity is 0`},
		{`"40000-40100"`, `"40100-40000"`, "not a range of ports"},
		{`number = 1`, `number = 0`, `number 0 is taken by host "h0"`},
		{`number = 1`, `number = 2147483648`, "at most 2147483647"},
		{`"h1"`, `"h0"`, "is taken"},
		{`"h1"`, `"../h1"`, "not a valid name"},
		{`10.0.1.2:7403`, `10.0.0.1:7402`, `taken by coordinator "c1" agents`},
		{`10.0.1.2:7403`, `0.0.0.0:7403`, "put a wildcard in the matching listen setting"},
		{`10.0.1.2:7403`, `10.0.1.2`, "not an address"},
		{`weight = 2.0`, `weight = 0.0`, "to 1 for an equal share"},
		{`weight = 2.0`, "weight = 2.0\ntoken_hashes = ['sf_SECRET']", "not the token itself"},
	} {
		_, err := Parse([]byte(strings.Replace(example, c[0], c[1], 1)))
		if err == nil || !strings.Contains(err.Error(), c[2]) || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("with %s: got %v, want %q", c[1], err, c[2])
		}
	}
}

func TestInitWritesWhatItWasGiven(t *testing.T) {
	l, want, secrets := initExample(t)
	got, err := Read(l.File())
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("read %+v, %v; want %+v", got, err, want)
	}
	if got.Tenants[0].Tokens[0] != trust.HashToken(secrets.TenantTokens["etl"]) || got.AdminTokens[0] != trust.HashToken(secrets.AdminToken) {
		t.Error("the file lacks the tokens' hashes")
	}
	if coflow.Rate(got.Hosts[0].Capacity) != 25_000*coflow.Mbps || !got.TunnelPorts.Contains(40100) || got.TunnelPorts.Contains(40101) {
		t.Errorf("misread %v or %v", got.Hosts[0].Capacity, got.TunnelPorts)
	}
	if _, err := Init(string(l), want); err == nil {
		t.Error("a second Init overwrote the keys")
	}
}

func TestEachSecretIsInOnePrivateFile(t *testing.T) {
	l, _, _ := initExample(t)
	var secret []string
	err := filepath.WalkDir(string(l), func(path string, entry fs.DirEntry, _ error) error {
		text, _ := os.ReadFile(path)
		if bytes.Contains(text, []byte("PRIVATE KEY")) || bytes.Contains(text, []byte("sf_")) {
			info, _ := entry.Info()
			secret = append(secret, fmt.Sprintf("%s %o", path[len(l)+1:], info.Mode().Perm()))
		}
		return nil
	})
	want := []string{"admin.token 600", "coordinators/c1/authority.pem 600", "coordinators/c1/node.pem 600",
		"hosts/h0/node.pem 600", "hosts/h1/node.pem 600", "tenants/etl.token 600"}
	if err != nil || !reflect.DeepEqual(secret, want) {
		t.Errorf("secrets are in %q (%v), want %q", secret, err, want)
	}
}

func TestANodeFindsItselfAndTakesOverrides(t *testing.T) {
	l, _, _ := initExample(t)
	agentFile := filepath.Join(l.Host("h1"), FileName)
	coordinatorFile := filepath.Join(l.Coordinator("c1"), FileName)
	agent, err := LoadAgent(Overrides{File: agentFile, Capacity: "1Gbps", Paths: Paths{Socket: "/run/a.sock"}})
	if err != nil {
		t.Fatal(err)
	}
	if s := agent.Self; s.Name != "h1" || s.Listen != s.Address || s.Capacity.String() != "1Gbps" ||
		agent.Paths.Socket != "/run/a.sock" || agent.Paths.Data != filepath.Join(l.Host("h1"), "data") {
		t.Errorf("got %+v with %+v", s, agent.Paths)
	}
	member, err := LoadCoordinator(Overrides{File: coordinatorFile, ListenAgents: ":9"})
	if err != nil {
		t.Fatal(err)
	}
	if s := member.Self; s.ListenAPI != ":7400" || s.ListenRaft != "10.0.0.1:7401" || s.ListenAgents != ":9" {
		t.Errorf("got %+v", s)
	}
	if _, err := LoadCoordinator(Overrides{File: agentFile}); err == nil {
		t.Error("an agent's credentials started a coordinator")
	}
	for address, open := range map[string]bool{"127.0.0.1:9": false, "[::1]:9": false, "localhost:9": false, ":9": true, "10.0.1.2:9": true} {
		_, unasked := LoadAgent(Overrides{File: agentFile, Metrics: address})
		_, asked := LoadAgent(Overrides{File: agentFile, Metrics: address, Exposed: true})
		if (unasked != nil) != open || asked != nil {
			t.Errorf("metrics at %s: %v without the flag, and %v with it", address, unasked, asked)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := Parse(text)
		if err != nil {
			return
		}
		path := filepath.Join(t.TempDir(), FileName)
		if err := c.Write(path); err != nil {
			t.Fatal(err)
		}
		if _, err := Read(path); err != nil {
			t.Fatalf("cannot read what was written: %v", err)
		}
	})
}

func BenchmarkInitTenThousandHosts(b *testing.B) {
	for b.Loop() {
		c := Default("big")
		c.Coordinators = []Coordinator{{Name: "c", API: "c:1", Raft: "c:2", Agents: "c:3"}}
		for i := range coflow.Host(10_000) {
			c.Hosts = append(c.Hosts, Host{Name: fmt.Sprint("h", i), Number: i, Address: fmt.Sprintf("h%d:1", i), Capacity: minCapacity})
		}
		if _, err := Init(b.TempDir(), c); err != nil {
			b.Fatal(err)
		}
	}
}

func TestANewClusterAcceptsNoTokenOfTheOneThatItCopies(t *testing.T) {
	c, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		dir := t.TempDir()
		secrets, err := Init(dir, c)
		if err != nil {
			t.Fatal(err)
		}
		if c, err = Read(Layout(dir).File()); err != nil {
			t.Fatal(err)
		}
		want := []trust.TokenHash{trust.HashToken(secrets.AdminToken), trust.HashToken(secrets.TenantTokens["etl"])}
		if got := append(c.AdminTokens, c.Tenants[0].Tokens...); !reflect.DeepEqual(got, want) {
			t.Errorf("the cluster has the tokens %v, want %v", got, want)
		}
	}
}
