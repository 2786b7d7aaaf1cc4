package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	backupPiece = 1 << 20
	// maxWholeBackup is well within the bound on one caller's responses.
	maxWholeBackup = maxBodies / 3
	// maxBackups are held at once, each until its last piece is fetched or none has been for backupIdle.
	maxBackups = 2
	backupIdle = 10 * time.Second
)

var (
	errBackupGone  = connect.NewError(connect.CodeNotFound, errors.New("the backup is no longer held, or the leader has changed: begin another"))
	errManyBackups = unavailable(errors.New("other backups are in progress"))
)

// backups holds the backups that administrators are fetching in pieces, so that all pieces of one are of the same moment.
type backups struct {
	mu     sync.Mutex
	taking int
	held   map[uint64]*heldBackup
}

type heldBackup struct {
	text   []byte
	expiry *time.Timer
}

func (s membershipService) Backup(ctx context.Context, request *apiv1.BackupRequest) (*apiv1.BackupResponse, error) {
	if request.Id != 0 {
		return s.backups.piece(request.Id, request.Offset, backupPiece)
	}
	id, err := s.backups.take(func() ([]byte, error) {
		text, err := s.replica.Backup(ctx)
		if err == nil && !request.InPieces && len(text) > maxWholeBackup {
			err = fmt.Errorf("%w: the backup has %d bytes, which is too many for one response: set in_pieces, as 'shufflefair backup' does",
				replica.ErrRefused, len(text))
		} else if err == nil {
			s.log.Info("an administrator took a backup", "from", callOf(ctx).from, "bytes", len(text))
		}
		return text, err
	})
	switch {
	case err != nil:
		return nil, err
	case request.InPieces:
		return s.backups.piece(id, 0, backupPiece)
	}
	return s.backups.piece(id, 0, maxWholeBackup)
}

// take holds what capture returns, if there is room for one more backup.
func (b *backups) take(capture func() ([]byte, error)) (id uint64, err error) {
	b.mu.Lock()
	if b.taking+len(b.held) >= maxBackups {
		b.mu.Unlock()
		return 0, errManyBackups
	}
	b.taking++
	b.mu.Unlock()
	text, err := capture()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.taking--
	if err != nil {
		return 0, err
	}
	id = rand.Uint64() | 1 // No other member, and no other run, has a backup of that name.
	if b.held == nil {
		b.held = map[uint64]*heldBackup{}
	}
	b.held[id] = &heldBackup{text, time.AfterFunc(backupIdle, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.held, id)
	})}
	return id, nil
}

func (b *backups) piece(id, offset, most uint64) (*apiv1.BackupResponse, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	held := b.held[id]
	if held == nil {
		return nil, errBackupGone
	}
	size := uint64(len(held.text))
	if offset >= size {
		return nil, invalid("offset: the backup has only %d bytes", size)
	}
	end := min(offset+most, size)
	if end < size {
		held.expiry.Reset(backupIdle)
	} else {
		held.expiry.Stop()
		delete(b.held, id)
	}
	return &apiv1.BackupResponse{Backup: held.text[offset:end], Id: id, Size: size}, nil
}
