package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/client"
)

// connect returns a client on h0 and one on h1, and a new coflow.
func connect() (mapper, reducer *client.Client, cf client.Coflow) {
	mapper, err := client.New(client.Config{Coordinators: coordinators, Token: token, CA: ca, Agent: socket0})
	check(err)
	cf, err = mapper.Register(context.Background(), client.Registration{})
	check(err)
	return mapper, mapper.OnHost(socket1), cf
}

func sendText(c *client.Client, ticket string, flow client.Flow, text string) error {
	w, err := c.Send(context.Background(), ticket, flow, "h1")
	if err != nil {
		return err
	}
	_, _ = io.WriteString(w, text) // Close repeats any error
	return w.Close()
}

// A reducer need not know which flows will come. It accepts them until the coflow ends.
func ExampleClient_Listen() {
	ctx := context.Background()
	mapper, reducer, cf := connect()
	defer mapper.Close()
	defer reducer.Close()
	for id, text := range []string{"ant", "bee", "cat"} {
		go sendText(mapper, cf.Ticket, client.Flow{ID: uint64(id)}, text)
	}
	_, err := mapper.Seal(ctx, cf.ID, client.FirstFlows(3))
	check(err)

	l, err := reducer.Listen(ctx, cf.Ticket)
	check(err)
	defer l.Close()
	var got []string
	for {
		r, err := l.Accept()
		if errors.Is(err, client.ErrCoflowEnded) {
			break
		}
		check(err)
		text, err := io.ReadAll(r)
		check(err)
		got = append(got, fmt.Sprintf("%d:%s", r.Flow().ID, text))
	}
	slices.Sort(got)
	fmt.Println(got)
	// Output: [0:ant 1:bee 2:cat]
}

// With ConfirmExplicitly, a complete coflow means that its bytes are on disk.
func ExampleReader_Confirm() {
	ctx := context.Background()
	mapper, reducer, cf := connect()
	defer mapper.Close()
	defer reducer.Close()
	sent := make(chan error)
	go func() { sent <- sendText(mapper, cf.Ticket, client.Flow{}, "precious") }()

	file, err := os.CreateTemp("", "part-*")
	check(err)
	defer os.Remove(file.Name())
	r, err := reducer.Receive(ctx, cf.Ticket, client.Flow{}, client.ConfirmExplicitly)
	check(err)
	defer r.Close()
	n, err := io.Copy(file, r)
	check(errors.Join(err, file.Sync(), file.Close()))
	check(r.Confirm(ctx))
	fmt.Println(n, "bytes are safe; the sender's error is", <-sent)
	// Output: 8 bytes are safe; the sender's error is <nil>
}

// A task that fails aborts its flow, so the reader cannot take a part for the whole. Its retry raises the attempt.
func ExampleWriter_Abort() {
	ctx := context.Background()
	mapper, reducer, cf := connect()
	defer mapper.Close()
	defer reducer.Close()
	w, err := mapper.Send(ctx, cf.Ticket, client.Flow{ID: 5}, "h1")
	check(err)
	fmt.Fprint(w, "half of the")
	w.Abort("out of memory")
	go sendText(mapper, cf.Ticket, client.Flow{ID: 5, Attempt: 1}, "all of the rows")

	for attempt := uint32(0); ; attempt++ {
		r, err := reducer.Receive(ctx, cf.Ticket, client.Flow{ID: 5, Attempt: attempt})
		check(err)
		text, err := io.ReadAll(r)
		if !errors.Is(err, client.ErrAborted) {
			fmt.Printf("attempt %d: %q, %v\n", attempt, text, err)
			break
		}
	}
	// Output: attempt 1: "all of the rows", <nil>
}

func TestFlowsLearnOfTheSealAndTheEnd(t *testing.T) {
	mapper, reducer, cf := connect()
	defer mapper.Close()
	defer reducer.Close()
	read := func(id uint64) error {
		r, err := reducer.Receive(t.Context(), cf.Ticket, client.Flow{ID: id})
		check(err)
		_, err = io.ReadAll(r)
		return err
	}
	expect := func(what string, err, want error) {
		if !errors.Is(err, want) {
			t.Errorf("%s got %v, want %v", what, err, want)
		}
	}
	_, err := mapper.Seal(t.Context(), cf.ID, client.FirstFlows(1))
	check(err)
	expect("the writer of a flow outside the seal", sendText(mapper, cf.Ticket, client.Flow{ID: 1}, "x"), client.ErrNotInSeal)
	expect("the reader of a flow outside the seal", read(2), client.ErrNotInSeal)

	w, err := mapper.Send(t.Context(), cf.Ticket, client.Flow{}, "h1")
	check(err)
	_, err = mapper.Cancel(t.Context(), cf.ID, "")
	check(err)
	expect("an idle writer", w.Wait(), client.ErrCoflowEnded)
	expect("a late reader", read(0), client.ErrCoflowEnded)
}
