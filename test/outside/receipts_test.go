package outside

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// The receiving agent is cut off from the coordinators, so only what its client shows its successor can make the count.
func TestReceiptsOutliveTheirAgent(t *testing.T) {
	needLong(t)
	const size = 400_000
	for name, story := range map[string]struct{ before, during []string }{
		"killed":         {nil, []string{"kill-agent"}},
		"wiped":          {nil, []string{"wipe-agent"}},
		"renewed, wiped": {[]string{"renew"}, []string{"wipe-agent"}},
		"renewed twice":  {nil, []string{"renew", "kill-agent", "renew", "kill-agent"}},
	} {
		t.Run(name, func(t *testing.T) {
			x := newLongTrial(t)
			c, h1 := x.register("counted"), x.hosts[1]
			tell := func(events []string) {
				for _, event := range events {
					if event == "renew" {
						x.must("certs", "renew", "--config", filepath.Join(h1.dir, "shufflefair.toml"))
					} else {
						harmsToHosts[event].inflict(target{cluster: x.cluster, host: h1})()
					}
					time.Sleep(3 * time.Second)
				}
			}
			tell(story.before)
			mend := x.network.sever(between("h1", "c"))
			r, err := x.on["h1"].Receive(x.ctx, c.Ticket, client.Flow{})
			h1.must(err)
			w, err := x.on["h0"].Send(x.ctx, c.Ticket, client.Flow{}, "h1")
			h1.must(err)
			_, err = w.Write(make([]byte, size/2))
			h1.must(err)
			_, err = io.CopyN(io.Discard, r, size/2)
			h1.must(err)
			tell(story.during)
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
