package controlbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// A workerProcess is the parent's handle on a worker.
type workerProcess struct {
	*exec.Cmd
	orders  *json.Encoder
	answers *json.Decoder
}

// workerProcesses are the workers of one machine.
type workerProcesses []workerProcess

// startWorkers starts a machine's share of the workers, and returns once all are ready. It returns those that it has
// started even when it fails.
func startWorkers(ctx context.Context, o Options, layout config.Layout, share Share, log io.Writer) (workers workerProcesses, err error) {
	memory, err := availableMemory()
	if err != nil {
		return nil, err
	}
	total := max((o.Agents+workerSize-1)/workerSize, share.Parts)
	first := total * share.Index / share.Parts
	end := total * (share.Index + 1) / share.Parts
	// The load gets a part of the machine, and leaves the rest to the coordinators. Each garbage collection would hold
	// up all of a worker's agents and jobs for a tenth of a second, so a worker has as few as memory allows.
	cores := min(max((runtime.NumCPU()*2/3-1)/(end-first), 0)+1, 12)
	env := []string{"GOMAXPROCS=" + strconv.Itoa(cores), "GOGC=2000", fmt.Sprintf("GOMEMLIMIT=%d", memory/2/uint64(end-first))}
	for i := first; i < end; i++ {
		worker, err := startWorker(ctx, env, log)
		if err != nil {
			return workers, err
		}
		workers = append(workers, worker)
		if err := worker.orders.Encode(ordersFor(o, layout, i, total)); err != nil {
			return workers, err
		}
	}
	for _, worker := range workers {
		if err := worker.answers.Decode(new(string)); err != nil {
			return workers, fmt.Errorf("the synthetic agents did not start: %w", err)
		}
	}
	return workers, nil
}

// ordersFor gives worker i its even part of the load.
func ordersFor(o Options, layout config.Layout, i, workers int) workerOrders {
	part := func(total int) int { return total*(i+1)/workers - total*i/workers }
	orders := workerOrders{Options: o, First: coflow.Host(o.Agents * i / workers), Layout: layout}
	orders.Agents = part(o.Agents)
	orders.Coflows = part(o.Coflows)
	orders.Wide = part(o.Wide)
	orders.RegisterRate = part(o.RegisterRate)
	orders.Seed = o.Seed + uint64(i)
	return orders
}

func startWorker(ctx context.Context, env []string, log io.Writer) (workerProcess, error) {
	self, err := os.Executable()
	if err != nil {
		return workerProcess{}, err
	}
	cmd := exec.CommandContext(ctx, self, workerArgument)
	cmd.Env = append(os.Environ(), env...)
	cmd.Stderr = log
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return workerProcess{}, err
	}
	return workerProcess{cmd, json.NewEncoder(in), json.NewDecoder(out)}, cmd.Start()
}

// begin tells the workers when the measured window opens.
func (workers workerProcesses) begin(origin coflow.Time) error {
	for _, worker := range workers {
		if err := worker.orders.Encode(origin); err != nil {
			return err
		}
	}
	return nil
}

// results waits until the workers have played their load.
func (workers workerProcesses) results() ([]workerResult, error) {
	results := make([]workerResult, len(workers))
	for i, worker := range workers {
		if err := worker.answers.Decode(&results[i]); err != nil {
			return nil, fmt.Errorf("the synthetic agents ended early: %w", err)
		}
	}
	return results, nil
}

func (workers workerProcesses) stop() {
	for _, worker := range workers {
		_ = worker.Process.Kill()
		_ = worker.Wait()
	}
}
