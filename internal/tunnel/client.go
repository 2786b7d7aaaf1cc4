package tunnel

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
)

// A Tunnel is an entrance, as the program that asked for it sees it.
type Tunnel struct {
	Address  string // to connect to
	Port     uint16
	Entrance string // the name of its host
	body     io.Closer
	events   *json.Decoder
}

var direct = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Open asks the agent at api for an entrance, which lasts until ctx ends or it is closed. A refusal is an *Error.
func Open(ctx context.Context, api string, r Request) (*Tunnel, error) {
	body, _ := json.Marshal(r) // strings and numbers cannot fail
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+api+"/v1/tunnel", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	answer, err := direct.Do(request)
	if err != nil {
		return nil, err
	}
	t := &Tunnel{body: answer.Body, events: json.NewDecoder(answer.Body)}
	first, err := t.Next()
	if err == nil && first.Kind == Listening {
		t.Address, t.Port = net.JoinHostPort(first.Host, strconv.Itoa(first.Port)), uint16(first.Port)
		t.Entrance = first.Entrance
		return t, nil
	}
	t.Close()
	if first.Code == "" {
		return nil, fmt.Errorf("%s answered %s, and not as an agent would", api, answer.Status)
	}
	return nil, &first.Error
}

// Next waits for an event. It returns io.EOF when all is over, and another error if the agent is lost.
func (t *Tunnel) Next() (e Event, err error) {
	err = t.events.Decode(&e)
	return e, err
}

// Close takes no more connections. Those that are open go on.
func (t *Tunnel) Close() { t.body.Close() }
