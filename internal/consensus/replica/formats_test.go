package replica

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
)

func TestFormatsArePinned(t *testing.T) {
	compattest.PinGob(t, "hello", compattest.Filled[hello]())
	compattest.PinGob(t, "reply", compattest.Filled[reply]())
	compattest.PinGob(t, "envelope", compattest.Filled[envelope]())
	compattest.PinJSON(t, "change", compattest.Filled[consensus.Change]()) // as in Raft's entries
	compattest.PinJSON(t, "backup-header", compattest.Filled[backupHeader]())
	compattest.PinNumbers(t, 0, consensus.Removed, consensus.Learner, consensus.Voter)
}
