package inplace_test

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// The client has no ticket and no claim, and chooses its own key.
func TestAnIntroductionCannotPassTheOffSwitch(t *testing.T) {
	testenv.Long(t)
	const introduces, unhold = 16, 128
	for name, flags := range map[string]uint16{"a bare signal": unhold, "an introduction": introduces | unhold} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			var armed atomic.Bool
			p := b.middlebox(func(from int, s []byte) bool {
				if from == 0 && len(s) == signalHeader && !isSignal(s) && armed.CompareAndSwap(true, false) {
					s[12], s[13] = signalHeader/4<<4, 0x10
					o := s[20:]
					clear(o)
					copy(o, []byte{signalOption, 40, 0x5f, 0x1a, 1, 2, 3, 4})
					copy(o[8:], s[4:8])
					copy(o[12:], s[4:8])
					copy(o[16:], s[8:12])
					binary.BigEndian.PutUint16(o[26:], 1<<8|flags)
				}
				return true
			})
			b.transfer(p.client, p.server, 1)
			b.inject(fault.KillAgent, 1)
			time.Sleep(time.Second)
			armed.Store(true)
			b.transfer(p.client, p.server, signalHeader-32)
			kernel := must(clamp.Open(b.Config.InPlace.PinsOf(cluster.HostName(1)), nil, ""))
			defer kernel.Close()
			lodging := kernel.Lodging()
			if unheld := must(lodging.Maps["agents"].LookupBytes(uint32(0)))[lodging.Offsets["unheld_at"]]; armed.Load() || unheld != 0 {
				t.Errorf("sent: %v; the host's off switch is %d", !armed.Load(), unheld)
			}
		})
	}
}
