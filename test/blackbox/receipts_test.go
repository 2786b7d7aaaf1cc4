package blackbox

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// The receiving agent is cut off from the coordinators, so only what its client shows its successor can make the count.
func TestReceiptsOutliveTheirAgent(t *testing.T) {
	needLongFlag(t)
	const size = 400_000
	for name, events := range map[string]struct{ before, during []string }{
		"killed":                      {nil, []string{"kill-agent"}},
		"wiped":                       {nil, []string{"wipe-agent"}},
		"renewed, wiped":              {[]string{"renew"}, []string{"wipe-agent"}},
		"renewed, wiped and rebooted": {[]string{"renew"}, []string{"wipe-host"}},
		"renewed twice":               {nil, []string{"renew", "kill-agent", "renew", "kill-agent"}},
	} {
		t.Run(name, func(t *testing.T) {
			x := newLongTrial(t)
			c := x.register("counted")
			h1 := x.hosts[1]
			play := func(list []string) {
				for _, event := range list {
					if event == "renew" {
						x.must("certs", "renew", "--config", filepath.Join(h1.dir, "shufflefair.toml"))
					} else {
						x.injectOn(event, 1)()
					}
					time.Sleep(3 * time.Second)
				}
			}
			play(events.before)
			mend := x.network.sever(between("h1", "c"))
			r, err := x.on["h1"].Receive(x.ctx, c.Ticket, client.Flow{})
			h1.must(err)
			w, err := x.on["h0"].Send(x.ctx, c.Ticket, client.Flow{}, "h1")
			h1.must(err)
			_, err = w.Write(make([]byte, size/2))
			h1.must(err)
			_, err = io.CopyN(io.Discard, r, size/2)
			h1.must(err)
			play(events.during)
			x.network.reset(between("h1", "c"))
			mend()
			go io.Copy(io.Discard, r)
			_, err = w.Write(make([]byte, size/2))
			h1.must(err)
			x.expect("the flow", w.Close(), nil)
			if c, err = x.SealAndWait(x.ctx, c.ID, client.FirstFlows(1)); err != nil || c.Service != size {
				t.Errorf("the coflow shows %d bytes of %d: %v", c.Service, size, err)
			}
		})
	}
}
