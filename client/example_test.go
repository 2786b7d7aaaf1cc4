package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// The examples run against a real cluster. `shufflefair dev` prints these values for one of your own.
var (
	coordinators     []string
	ca               []byte
	token, limited   string // of two tenants; the second may have one coflow active and one queued
	socket0, socket1 string // of the agents on hosts h0 and h1
)

func TestMain(m *testing.M) {
	c, err := coordinatortest.Start(1, func(c *config.Cluster) {
		c.Tenants[1].MaxActive = 1
		c.Tenants[1].MaxQueued = 1
	})
	check(err)
	check(c.StartAgents())
	coordinators = c.APIAddresses()
	ca = c.Authority.PEM()
	token = c.TenantTokens["ads"]
	limited = c.TenantTokens["search"]
	socket0 = c.Socket("h0")
	socket1 = c.Socket("h1")
	code := m.Run()
	check(c.Close())
	os.Exit(code)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// A whole job: register, move a flow of unknown length, seal and wait. The two ends usually run on different hosts,
// and need to share only the ticket.
func Example() {
	ctx := context.Background()
	c, err := client.New(client.Config{Coordinators: coordinators, Token: token, CA: ca, Agent: socket0})
	check(err)
	defer c.Close()
	cf, err := c.Register(ctx, client.Registration{Name: "word-count", Hosts: []string{"h0", "h1"}})
	check(err)

	go func() {
		w, err := c.Send(ctx, cf.Ticket, client.Flow{ID: 0}, "h1")
		check(err)
		_, err = io.Copy(w, strings.NewReader("to be or not to be"))
		check(err)
		_ = w.Close() // Wait, below, has the last word on whether it arrived
	}()
	_, err = c.Seal(ctx, cf.ID, client.FirstFlows(1))
	check(err)

	reducer := c.OnHost(socket1)
	defer reducer.Close()
	r, err := reducer.Receive(ctx, cf.Ticket, client.Flow{ID: 0})
	check(err)
	text, err := io.ReadAll(r)
	check(errors.Join(err, r.Close()))

	ended, err := c.Wait(ctx, cf.ID)
	check(err)
	fmt.Printf("%s: %q, %d bytes\n", ended.State, text, ended.Service)
	// Output: complete: "to be or not to be", 18 bytes
}

// A short shuffle need not wait for its registration to reach the disks.
func ExampleCoflow_Durable() {
	ctx := context.Background()
	mapper, reducer, _ := connect()
	defer mapper.Close()
	defer reducer.Close()
	cf, err := mapper.Register(ctx, client.Registration{Provisional: true})
	check(err)
	go sendText(mapper, cf.Ticket, client.Flow{}, "at once")

	r, err := reducer.Receive(ctx, cf.Ticket, client.Flow{})
	check(err)
	text, err := io.ReadAll(r)
	check(err)
	durable, err := cf.Durable(ctx) // Only a job that passes the name on, or exits early, has to ask.
	check(err)
	fmt.Printf("%q, %v\n", text, durable.ID == cf.ID)
	// Output: "at once", true
}

// TryRegister is for a job that has something better to do than wait.
func ExampleClient_TryRegister() {
	c, err := client.New(client.Config{Coordinators: coordinators, Token: limited, CA: ca})
	check(err)
	defer c.Close()
	for _, name := range []string{"first", "second", "third"} {
		cf, err := c.TryRegister(context.Background(), client.Registration{Name: name})
		if refusal, refused := errors.AsType[*client.Refusal](err); refused {
			fmt.Println(name, "is refused:", refusal.Reason)
			continue
		}
		check(err)
		fmt.Println(name, "is", cf.State)
	}
	// Output:
	// first is active
	// second is queued
	// third is refused: tenant search has 1 active, and its queue of 1 is full
}

// Wait returns nil only for a coflow that has succeeded.
func ExampleClient_Wait() {
	ctx := context.Background()
	c, err := client.New(client.Config{Coordinators: coordinators, Token: token, CA: ca})
	check(err)
	defer c.Close()
	cf, err := c.Register(ctx, client.Registration{})
	check(err)
	_, err = c.Cancel(ctx, cf.ID, "the query was withdrawn")
	check(err)

	_, err = c.Wait(ctx, cf.ID)
	if ended, is := errors.AsType[*client.EndedError](err); is {
		fmt.Printf("%v: %s\n", ended.Coflow.State, ended.Coflow.Reason)
	}
	// Output: cancelled: the query was withdrawn
}
