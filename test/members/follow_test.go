//go:build linux

package members

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// As the DaemonSet does, join runs before each start of the agent, with the cluster's file.
func TestAChangeOfTheClustersFileReachesAJoinedHost(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 0)
	s.start("c0")
	token := filepath.Join(s.dir, "join.token")
	s.must(os.WriteFile(token, []byte(longestWord(s.run("token", "invite"))), 0o600))
	shared := s.Path(config.FileName)
	join := func() *config.Cluster {
		s.run("join", "--config", shared, "--token-file", token, "--dir", s.home("h0"), "--name", "h0", "--address", s.address("h0", peersPort), "--capacity", "1Gbps")
		own, err := config.Read(s.config("h0"))
		s.must(err)
		return own
	}
	edit := func(file string, change func(*config.Cluster)) {
		c, err := config.Read(file)
		s.must(err)
		change(c)
		s.must(c.Write(file))
	}
	first := join()
	s.kill("c0")

	on := config.InPlace{Interfaces: []string{"eth0"}, UnclaimedPorts: config.Ports{{First: 9000, Last: 9000}}, DefaultTenant: "ads"}
	edit(shared, func(c *config.Cluster) { c.InPlace, c.EncryptPayload = on, true })
	if own := join(); !reflect.DeepEqual(own.InPlace, on) || !own.EncryptPayload || !reflect.DeepEqual(own.Hosts, first.Hosts) {
		t.Errorf("after keys were added, the host has %+v", own)
	}

	edit(s.config("h0"), func(c *config.Cluster) { c.InPlace.Interfaces = []string{"bond0"} })
	edit(shared, func(c *config.Cluster) { c.InPlace.DefaultTenant, c.EncryptPayload = "search", false })
	if own := join(); own.InPlace.Interfaces[0] != "bond0" || own.InPlace.DefaultTenant != "search" || own.EncryptPayload {
		t.Errorf("after both files were edited, the host has %+v", own)
	}

	edit(shared, func(c *config.Cluster) { c.InPlace = config.InPlace{} })
	if own := join(); !reflect.DeepEqual(own.InPlace, config.InPlace{}) {
		t.Errorf("after the table was removed, the host has %+v", own.InPlace)
	}
}
