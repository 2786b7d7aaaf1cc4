package clamp

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A slot outlives its socket until an agent frees it, so it knows what a connection has moved while no agent ran. To bill each
// byte once, the next agent must also know how many its predecessor had billed. A pinned array keeps that for each slot.
// No program reads the array, so it is no part of the layout that decides whether a build can take over the connections.

const billedPin = "billed"

// A billedEntry is void unless it has its slot's generation, which rises with each new connection.
type billedEntry struct {
	generation, _ uint32
	bytes         coflow.Bytes
}

func (k *Kernel) openBilled() error {
	_, err := os.Stat(filepath.Join(k.pins, billedPin))
	isNew := errors.Is(err, os.ErrNotExist)
	spec := &ebpf.MapSpec{
		Name: billedPin, Type: ebpf.Array, Flags: k.loaded.Maps["slots"].Flags(), Pinning: ebpf.PinByName,
		KeySize: 4, ValueSize: 16, MaxEntries: uint32(len(k.slots)),
	}
	array, err := ebpf.NewMapWithOptions(spec, ebpf.MapOptions{PinPath: k.pins})
	if err != nil {
		return err
	}
	defer array.Close()
	k.billed, err = share[billedEntry](k, array)
	if err == nil && isNew { // Whatever held the slots until now has billed in its own way.
		for number := range k.slots {
			(&Conn{Number: uint32(number), kernel: k, slot: &k.slots[number]}).TakeUnbilled()
		}
	}
	return err
}

// delivered returns how many bytes TCP has delivered, in both directions. It can lag by a packet. This host must have opened the connection.
func (c *Conn) delivered() coflow.Bytes {
	st := c.State()
	delivered := coflow.Bytes(st.AckedTotal+st.ReceivedTotal) - 1 // TCP counts the SYN, and each FIN.
	if st.Has(FinSeen) {
		delivered--
	}
	if st.isFinAcked() {
		delivered--
	}
	return delivered
}

// TakeUnbilled returns how many bytes have been delivered since any agent last called it.
func (c *Conn) TakeUnbilled() coflow.Bytes {
	entry := &c.kernel.billed[c.Number]
	if generation := atomic.LoadUint32(&c.slot.Generation); entry.generation != generation {
		*entry = billedEntry{generation: generation}
	}
	unbilled := max(c.delivered()-entry.bytes, 0)
	entry.bytes += unbilled
	return unbilled
}
