package sock

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
)

func TestAPipeCopiesNoPayloadAndHoldsABoundedAmount(t *testing.T) {
	near, far := Pipe()
	defer near.Close()
	var block, payload, got bufchain.Chain
	first := &block.Grow(bufchain.MaxPiece)[0]
	for payload.Len() < 2*pipeCapacity {
		block.Share(&payload, 0, block.Len())
	}
	near.Queue(nil, &payload)
	near.Flush()
	if near.Written() != pipeCapacity {
		t.Errorf("it has taken %d bytes that nobody reads", near.Written())
	}
	if err := far.NextChain(&got, 2*pipeCapacity); err != nil {
		t.Fatal(err)
	}
	for piece := range got.Pieces() {
		if &piece[0] != first {
			t.Fatal("a piece was copied")
		}
	}
}
