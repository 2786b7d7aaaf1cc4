package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func (d runbookTest) invite() (tokenFile string) {
	invitation, err := enrolment(d.Admin).Invite(d.ctx, &apiv1.InviteRequest{ValidFor: durationpb.New(time.Hour)})
	d.must(err)
	token := filepath.Join(d.TempDir(), "token")
	d.must(os.WriteFile(token, []byte(invitation.Token), 0o600))
	return token
}

// O3
func TestAHostThatJoinsAnewKeepsItsEdits(t *testing.T) {
	t.Parallel()
	d := newRunbookTest(t)
	token := d.invite()
	for name, way := range map[string][]string{
		"following": {"--address", "127.0.0.1:1", "--config", d.Layout.File()},
		"alone":     {"--address", "127.0.0.1:2", "--coordinators", d.Config.Coordinators[0].API},
	} {
		dir := t.TempDir()
		file := filepath.Join(dir, config.FileName)
		join := append([]string{"join", "--dir", dir, "--name", name, "--capacity", "1Gbps", "--ca", d.Layout.CA(), "--token-file", token}, way...)
		d.exits(exitOK, "has joined", join...)
		edited, err := config.Read(file)
		d.must(err)
		edited.EncryptPayload, edited.MaxTunnels, edited.TunnelPorts = true, 7, nil
		edited.Paths.Socket, edited.Hosts[0].TunnelAPI = "other.sock", "127.0.0.1:404"
		d.must(edited.Write(file))
		want, err := config.Read(file)
		d.must(err)

		d.exits(exitOK, "", d.asAdmin("host", "remove", name)...)
		d.exits(exitOK, "joins anew", join...)
		got, err := config.Read(file)
		d.must(err)
		want.Hosts[0].Number++
		if !reflect.DeepEqual(got, want) {
			t.Errorf("host %s has %+v, want %+v", name, got, want)
		}

		d.exits(exitOK, "", d.asAdmin("host", "remove", name)...)
		d.must(os.Remove(filepath.Join(dir, trust.NodeFile)))
		d.must(os.WriteFile(file, []byte("encrypt_payload = ture\n"), 0o600))
		d.exits(exitUsage, "mend that file", join...)
	}
}

func (d runbookTest) joinInto(dir string) []string {
	return []string{"join", "--dir", dir, "--name", "new", "--capacity", "1Gbps", "--ca", d.Layout.CA(), "--token-file", d.invite(),
		"--address", "127.0.0.1:1", "--coordinators", d.Config.Coordinators[0].API}
}

// OB1. Both of the host's files are put back to a time when the leader gave another value.
func TestAHostThatJoinsAnewTakesWhatTheLeaderHasChanged(t *testing.T) {
	t.Parallel()
	d, dir := newRunbookTest(t), t.TempDir()
	join, file := d.joinInto(dir), filepath.Join(dir, config.FileName)
	d.exits(exitOK, "has joined", join...)
	earlier, err := config.Read(file)
	d.must(err)
	earlier.MaxTunnels = 7
	d.must(earlier.Write(file))
	d.must(earlier.Write(filepath.Join(dir, "given.toml")))
	d.exits(exitOK, "", d.asAdmin("host", "remove", "new")...)
	d.exits(exitOK, "joins anew", join...)
	if now, err := config.Read(file); err != nil || now.MaxTunnels != d.Config.MaxTunnels {
		t.Errorf("the host has %+v: %v", now, err)
	}
}

// YO9
func TestRootJoinsALostHostAnewForTheAgentsUser(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		testenv.Missing(t, "this test needs root, to give files to another user")
	}
	const agentsUser = 7400
	d, dir := newRunbookTest(t), t.TempDir()
	d.must(os.Chown(dir, agentsUser, agentsUser))
	d.exits(exitOK, "has joined", d.joinInto(dir)...)
	for _, name := range []string{trust.NodeFile, trust.RootsFile, config.FileName} {
		info, err := os.Stat(filepath.Join(dir, name))
		d.must(err)
		if owner := info.Sys().(*syscall.Stat_t).Uid; owner != agentsUser {
			t.Errorf("%s belongs to user %d", name, owner)
		}
	}
}

// RA7
func TestAJoinThatFailsAfterItsCommitCanBeRepeated(t *testing.T) {
	t.Parallel()
	d, dir := newRunbookTest(t), t.TempDir()
	join, obstacle := d.joinInto(dir), filepath.Join(dir, trust.RootsFile)
	d.must(os.Mkdir(obstacle, 0o700))
	d.exits(exitFailed, trust.RootsFile, join...)
	d.exits(exitOK, "new", d.asAdmin("host", "list")...)
	d.must(os.Remove(obstacle))
	d.exits(exitOK, "has joined", join...)
}

// OC1
func TestAJoiningHostGetsWhatTheLeadersFileSaysNow(t *testing.T) {
	t.Parallel()
	d, dir := newRunbookTest(t), t.TempDir()
	join, edited := d.joinInto(dir), *d.Config
	d.must(os.WriteFile(d.Layout.File(), []byte("encrypt_paylod = true"), 0o600))
	d.exits(exitFailed, "encrypt_paylod", join...)
	edited.EncryptPayload = true
	d.must(edited.Write(d.Layout.File()))
	d.exits(exitOK, "has joined", join...)
	if own, err := config.Read(filepath.Join(dir, config.FileName)); err != nil || !own.EncryptPayload {
		t.Errorf("the host has %+v: %v", own, err)
	}
}

// OC2
func TestAHostThatRootJoinsAnewKeepsItsKeysOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		testenv.Missing(t, "only root can give files away")
	}
	t.Parallel()
	const agentsUser = 4321
	d, dir := newRunbookTest(t), t.TempDir()
	join, key := d.joinInto(dir), filepath.Join(dir, trust.NodeFile)
	d.exits(exitOK, "has joined", join...)
	d.must(os.Chown(key, agentsUser, agentsUser))
	d.exits(exitOK, "", d.asAdmin("host", "remove", "new")...)
	d.exits(exitOK, "joins anew", join...)
	var file syscall.Stat_t
	d.must(syscall.Stat(key, &file))
	if file.Uid != agentsUser {
		t.Errorf("the new key belongs to user %d", file.Uid)
	}
}

// OC7
func TestAHostsFirstFileGivesItCoordinatorsAndLeavesItsEdits(t *testing.T) {
	t.Parallel()
	d, dir := newRunbookTest(t), t.TempDir()
	join, file, clusters := d.joinInto(dir), filepath.Join(dir, config.FileName), *d.Config
	clusters.MaxTunnels = 70
	d.must(clusters.Write(d.Layout.File()))
	d.exits(exitOK, "has joined", join...)
	own, err := config.Read(file)
	d.must(err)
	own.MaxTunnels = 7
	d.must(own.Write(file))
	clusters.Coordinators = []config.Coordinator{{Name: "c9", API: "c9:1", Raft: "c9:2", Agents: "c9:3"}}
	later := filepath.Join(t.TempDir(), config.FileName)
	d.must(clusters.Write(later))
	d.exits(exitOK, "had joined already", append(join, "--config", later)...)
	if own, err = config.Read(file); err != nil || own.MaxTunnels != 7 || own.Coordinators[0].Name != "c9" {
		t.Errorf("the host has %+v: %v", own, err)
	}
}

// GC4. Release 0.3.0 kept no copy of what the leader gave.
func TestAFirstFileLeavesTheEditsOfAHostThatAnEarlierReleaseJoined(t *testing.T) {
	t.Parallel()
	d, dir := newRunbookTest(t), t.TempDir()
	join, file, clusters := d.joinInto(dir), filepath.Join(dir, config.FileName), *d.Config
	d.exits(exitOK, "has joined", join...)
	d.must(os.Remove(filepath.Join(dir, "given.toml")))
	own, err := config.Read(file)
	d.must(err)
	own.MaxTunnels, clusters.MaxTunnels, clusters.EncryptPayload = 7, 70, true
	clusters.Coordinators = []config.Coordinator{{Name: "c9", API: "c9:1", Raft: "c9:2", Agents: "c9:3"}}
	later := filepath.Join(t.TempDir(), config.FileName)
	d.must(own.Write(file))
	d.must(clusters.Write(later))
	for _, says := range []string{"Kept this host's own max_tunnels.", "had joined already"} {
		d.exits(exitOK, says, append(join, "--config", later)...)
		if own, err := config.Read(file); err != nil || own.MaxTunnels != 7 || !own.EncryptPayload || own.Coordinators[0].Name != "c9" {
			t.Errorf("the host has %+v: %v", own, err)
		}
	}
}

// OC12
func TestAHostAsksTheGivenCoordinatorsWhetherItStillBelongs(t *testing.T) {
	t.Parallel()
	d, dir := newRunbookTest(t), t.TempDir()
	join, file := d.joinInto(dir), filepath.Join(dir, config.FileName)
	d.exits(exitOK, "has joined", join...)
	outdated, err := config.Read(file)
	d.must(err)
	for i := range outdated.Coordinators {
		outdated.Coordinators[i].API = fmt.Sprint("127.0.0.1:", 2+i)
	}
	d.must(outdated.Write(file))
	d.exits(exitOK, "", d.asAdmin("host", "remove", "new")...)
	d.exits(exitOK, "joins anew", join...)
}
