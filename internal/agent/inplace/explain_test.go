package inplace_test

import (
	"io"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// OE2
func TestExplainBlamesAReaderOnlyIfItHoldsItsSenderBack(t *testing.T) {
	testenv.Long(t)
	for _, mode := range []coflow.Mode{coflow.Enforce, coflow.Observe} {
		t.Run(mode.String(), func(t *testing.T) {
			o := scaled(cluster.Options{Hosts: 2}, 1)
			o.Settings.Mode = mode
			b := newTestbed(t, o)
			cf := b.register()
			p := b.claim(b.connect(0, 1), cf)
			must(p.client.Write([]byte("unread")))
			b.eventually("the bytes have arrived", func() bool { return must(b.job.Get(b.ctx, cf.ID)).Service > 0 })
			b.eventually("the sender is the limit", func() bool { return b.explain(cf.ID).Limit == apiv1.Limit_LIMIT_SENDER })
			go io.Copy(p.client, noise())
			b.eventually("the reader is the limit", func() bool {
				answer := b.explain(cf.ID)
				return answer.Limit == apiv1.Limit_LIMIT_RECEIVER && answer.Bottleneck.GetHost() == "h1"
			})
		})
	}
}
