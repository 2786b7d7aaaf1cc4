package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

// ErrBadBackup means that a backup is damaged, or is none.
var ErrBadBackup = errors.New("not a whole backup")

// backupFormat numbers the layout of a backup. The state in it has a version of its own.
const backupFormat = 1

// A backup is a backupHeader, as one line of JSON, and then a snapshot of the state machine.
type backupHeader struct {
	owner
	Lineage string           `json:"lineage,omitempty"` // from protocol 15
	Taken   time.Time        `json:"taken"`
	Last    Position         `json:"last"`
	Origin  consensus.Origin `json:"origin,omitempty"`
	SHA256  string           `json:"sha256"`
}

func digest(state []byte) string { return fmt.Sprintf("%x", sha256.Sum256(state)) }

// Backup returns everything that was acknowledged before the call. Only the leader can, but it needs no disk.
func (r *Replica) Backup(ctx context.Context) ([]byte, error) {
	if err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	var state bytes.Buffer
	if err := r.capture()(&state); err != nil {
		return nil, err
	}
	header, err := json.Marshal(backupHeader{
		owner: owner{Format: backupFormat, Cluster: r.cfg.Cluster}, Lineage: hex.EncodeToString(r.cfg.Lineage),
		Taken: time.Now().UTC(), Last: r.Status().Last, Origin: r.Status().Origin, SHA256: digest(state.Bytes()),
	})
	return append(append(header, '\n'), state.Bytes()...), err
}

func readBackup(backup []byte, cluster string) (backupHeader, []byte, error) {
	line, state, _ := bytes.Cut(backup, []byte("\n"))
	var header backupHeader
	if json.Unmarshal(line, &header) != nil || header.SHA256 == "" {
		return header, nil, fmt.Errorf("%w: its first line is not a backup's", ErrBadBackup)
	}
	if err := (owner{Format: backupFormat, Cluster: cluster}).accept(header.owner, "the backup"); err != nil {
		return header, nil, err
	}
	if header.SHA256 != digest(state) {
		return header, nil, fmt.Errorf("%w: its checksum is wrong; use another copy", ErrBadBackup)
	}
	return header, state, nil
}

// An era is the second, counted from firstEra, in which a cluster was refounded. Nobody knows how far the lost log
// had come, so the clock is the bound: no cluster goes through 2^20 entries or 2^4 terms in a second.
const (
	EraBits     = 20 // An era's first entry has the index era<<EraBits.
	eraTermBits = 4
)

var firstEra = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// Era returns the present era, by this machine's clock.
func Era() uint64 { return Ticks(time.Now()) >> EraBits }

// Ticks counts the time since the first era, in steps that no cluster's entries can outrun.
func Ticks(at time.Time) uint64 {
	since := max(at.Sub(firstEra), 0)
	return uint64(since/time.Second)<<EraBits + uint64(since%time.Second)<<EraBits/uint64(time.Second)
}

// Refound makes a stopped member the only one of its cluster, with the state in backup, or with a nil backup the
// state in its own directory. Whatever only the others knew is lost. The new log counts as newer than any of
// theirs, so they can be added again as they are, unless they are of another life.
//
// Before the state is saved, renew may change sm. Its era is higher than any before, and rises by one each second.
func Refound(ctx context.Context, cfg Config, sm StateMachine, backup []byte, renew func(era uint64) error) (err error) {
	if err := cfg.complete(); err != nil {
		return err
	}
	cfg.TrustDisk = backup == nil // Nobody is left to make up for damage.
	dir, disk, err := openDirectory(cfg)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, dir.close()) }()
	if err := othersStopped(ctx, cfg); err != nil {
		return err
	}
	last, origin, err := load(cfg, disk, sm, backup)
	if err != nil {
		return err
	}
	era := Era()
	if previous := max(last.Index, disk.Last().Index) >> EraBits; era <= previous {
		return fmt.Errorf("%w: the cluster was refounded at %v, which is not in this machine's past; wait, or set its clock",
			ErrRefused, firstEra.Add(time.Duration(previous)*time.Second))
	}
	if err := renew(era); err != nil {
		return err
	}
	var state bytes.Buffer
	if err := sm.Snapshot()(&state); err != nil {
		return err
	}
	// The snapshot's rename is the moment of change, since it overtakes the log.
	at := Position{Term: max(era<<eraTermBits, max(last.Term, disk.Last().Term, disk.State.Term)+1), Index: era << EraBits}
	err = dir.Write(&consensus.Write{
		Snapshot: &consensus.Snapshot{
			Position: at, Origin: origin, Roster: consensus.Roster{Index: at.Index, Voters: []Member{cfg.self()}}, State: state.Bytes(),
		},
		State: consensus.HardState{Term: at.Term, Vote: consensus.Refounded, Commit: at.Index},
	})
	if err != nil {
		return err
	}
	return cfg.forgetDisowned()
}

// othersStopped checks that no part of the old cluster goes on beside the new one, as far as can be seen.
func othersStopped(ctx context.Context, cfg Config) error {
	for _, s := range cfg.inquire(ctx, cfg.Members, cfg.Name) {
		if s.Role != Unreachable {
			return fmt.Errorf("%w: %s is running, and its log ends at entry %d of term %d; stop every member first", ErrRefused, s.Name, s.Last.Index, s.Last.Term)
		}
	}
	return nil
}

// load fills sm, and returns the place in the log that it stands for. The origin is the one that the other members are
// likely to have: that of this member's log, or else the backup's.
func load(cfg Config, disk consensus.Disk, sm StateMachine, backup []byte) (Position, consensus.Origin, error) {
	if backup != nil {
		header, state, err := readBackup(backup, cfg.Cluster)
		if err != nil {
			return Position{}, 0, err
		}
		if header.Lineage != "" && header.Lineage != hex.EncodeToString(cfg.Lineage) {
			return Position{}, 0, fmt.Errorf("%w: the backup is that of another cluster named %q; check the path, or use that cluster's credentials. "+
				"If all of those are lost, delete \"lineage\" from the backup's first line", ErrForeign, cfg.Cluster)
		}
		if disk.Last() != (Position{}) {
			header.Origin = disk.Snapshot.Origin
		}
		return header.Last, header.Origin, sm.Restore(bytes.NewReader(state))
	}
	if disk.Last() == (Position{}) {
		return Position{}, 0, fmt.Errorf("%w: %s is empty; use another member, or restore a backup", ErrRefused, cfg.Dir)
	}
	if err := restore(sm, &disk.Snapshot); err != nil {
		return Position{}, 0, err
	}
	// Entries not known to be committed are applied too: any of them may have been acknowledged.
	sm.Apply(commands(disk.Entries, nil)...)
	return disk.Last(), disk.Snapshot.Origin, nil
}
