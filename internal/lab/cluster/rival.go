package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// rivalFlows would leave a lone flow a ninth of the port, if flows were equal.
	rivalFlows = 8
	// rivalLead puts a rival two queues below a new coflow.
	rivalLead = 45 * coflow.MB
	// AheadOfRival is less than the share of a lone flow that outranks a rival, which at the floor is about 0.3, and more
	// than the slice gives one that does not.
	AheadOfRival = 0.2
)

// A Rival is a large coflow that keeps one host's ingress port full. What others get beside it shows their rank, without
// any timing. It needs a cluster with Metrics.
type Rival struct {
	metrics string
	read    atomic.Int64
}

type rivalReader Rival

func (r *rivalReader) Write(p []byte) (int, error) {
	r.read.Add(int64(len(p)))
	return len(p), nil
}

// StartRival returns once the rival has sunk in the queues. It runs until the cluster is closed.
func (c *Cluster) StartRival(ctx context.Context, tenant string, from, to int) (*Rival, error) {
	r := &Rival{metrics: c.Config.Hosts[to].Metrics}
	sender, receiver := c.Client(tenant, from), c.Client(tenant, to)
	cf, err := sender.Register(ctx, client.Registration{})
	if err != nil {
		return nil, err
	}
	for id := range client.FlowID(rivalFlows) {
		out, cannotSend := sender.Send(ctx, cf.Ticket, client.Flow{ID: id}, HostName(to))
		in, err := receiver.Receive(ctx, cf.Ticket, client.Flow{ID: id})
		if err := errors.Join(cannotSend, err); err != nil {
			return nil, err
		}
		go io.Copy((*rivalReader)(r), in)
		go func() {
			for block, err := make([]byte, 1<<16), error(nil); err == nil; {
				_, err = out.Write(block)
			}
		}()
	}
	for r.read.Load() < int64(rivalLead) && clock.Pause(ctx, 50*time.Millisecond) {
	}
	return r, ctx.Err()
}

// ShareOf runs a job, and returns what part of the port's traffic was the job's while its median byte arrived.
func (r *Rival) ShareOf(job func() error) (float64, error) {
	type interval struct{ bytes, share float64 }
	var intervals []interval
	var total float64
	ended := make(chan error, 1)
	lastAll, lastOwn, err := r.sample()
	go func() { ended <- job() }()
	for len(ended) == 0 && err == nil {
		time.Sleep(50 * time.Millisecond)
		var all, own float64
		all, own, err = r.sample()
		if others := (all - lastAll) - (own - lastOwn); others > 0 {
			intervals, total = append(intervals, interval{others, others / (all - lastAll)}), total+others
		}
		lastAll, lastOwn = all, own
	}
	if err := errors.Join(<-ended, err); err != nil {
		return 0, err
	}
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.share, b.share) })
	var below float64
	for _, i := range intervals {
		below += i.bytes
		if below >= total/2 {
			return i.share, nil
		}
	}
	return 0, errors.New("the job sent nothing to the rival's port")
}

var ingressBytes = regexp.MustCompile(`port_moved_bytes_total\{side="ingress"\} (\S+)`)

// sample returns what the port has carried, and how much of that was the rival's.
func (r *Rival) sample() (all, own float64, err error) {
	answer, err := http.Get("http://" + r.metrics + "/metrics")
	if err != nil {
		return 0, 0, err
	}
	defer answer.Body.Close()
	own = float64(r.read.Load())
	text, err := io.ReadAll(answer.Body)
	found := ingressBytes.FindSubmatch(text)
	if found == nil {
		return 0, 0, errors.Join(fmt.Errorf("%s shows no count of its ingress port", r.metrics), err)
	}
	all, err = strconv.ParseFloat(string(found[1]), 64)
	return all, own, err
}
