package replica

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

const memoFile = "roster.json"

// A savedMemo is the content of memoFile.
type savedMemo struct {
	Format  int    `json:"format"` // A file that names none has the first.
	Cluster string `json:"cluster"`
	Member  string `json:"member"`
	consensus.Memo
}

// memoFormat rises with any change but a new field.
const memoFormat = 1

// memoPaths lists where the memo may be, the best place first. In the data directory it still spares a shrunken cluster a
// wait, but shows no rollback.
func (c *Config) memoPaths() []string {
	inside := filepath.Join(c.Dir, memoFile)
	if c.MemoDir == "" {
		return []string{inside}
	}
	return []string{filepath.Join(c.MemoDir, memoFile), inside}
}

// readMemo returns the newest memo. Without one the guard goes by the configuration, so one that cannot be read is skipped.
func (c *Config) readMemo() (newest consensus.Memo) {
	for _, path := range c.memoPaths() {
		var saved savedMemo
		text, err := os.ReadFile(path)
		readable := err == nil && json.Unmarshal(text, &saved) == nil && saved.Format <= memoFormat
		if readable && saved.Cluster == c.Cluster && saved.Member == c.Name && saved.Index > newest.Index {
			newest = saved.Memo
		}
	}
	if c.MeansToGrow && len(newest.Voters) == 1 {
		newest.Removed = nil
	}
	return newest
}

// saveMemo writes a memo, if there is one, to the first place that takes it.
func (c *Config) saveMemo(memo *consensus.Memo) (err error) {
	if memo == nil {
		return nil
	}
	text, _ := json.Marshal(savedMemo{memoFormat, c.Cluster, c.Name, *memo}) // Strings and numbers cannot fail to encode.
	for _, path := range c.memoPaths() {
		if err = durable.WriteFile(path, text, 0o600); err == nil {
			break
		}
	}
	return err
}
