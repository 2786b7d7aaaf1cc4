package coordinator

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestHeldBackupsAreFewAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backups
		take := func() (uint64, error) { return b.take(func() ([]byte, error) { return []byte("abcdef"), nil }) }
		fetched, _ := take()
		abandoned, _ := take()
		if _, err := take(); !errors.Is(err, errManyBackups) {
			t.Fatalf("a third backup: %v", err)
		}
		if _, err := b.piece(fetched, 6, 2); err == nil {
			t.Error("there was a piece beyond the end")
		}
		var text []byte
		for len(text) < 6 {
			time.Sleep(backupIdle * 3 / 4)
			piece, err := b.piece(fetched, uint64(len(text)), 2)
			if err != nil {
				t.Fatal(err)
			}
			text = append(text, piece.Backup...)
		}
		if _, err := b.piece(abandoned, 0, 2); string(text) != "abcdef" || !errors.Is(err, errBackupGone) || len(b.held) > 0 {
			t.Errorf("fetched %q; the abandoned one gives %v; %d are held", text, err, len(b.held))
		}
	})
}
