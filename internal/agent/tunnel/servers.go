package tunnel

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/stream"
)

// TCP does not tell a client whether its server has closed or only half-closed, or whether it reads. The far agent can see both.
// It is asked with a flow that has no bytes, which it refuses with the answer. See journal/decisions/an-end-needs-a-word-or-no-reader.md.

// A ServerView is what the far kernel shows of a connection's server. One that is at work has none of these.
type ServerView struct {
	// Closed says that no program has the socket any more, so that none can see how the client's stream ends.
	Closed bool `json:"closed"`
	// Idle says that it has read all, and that nothing has come for shortSilence, or for longSilence if it is seen not to wait for more.
	Idle bool `json:"idle"`
	// Ignoring says that it has not taken up the connection for shortSilence, or that nothing has passed for longSilence.
	Ignoring bool `json:"ignoring"`
	// Unheard says that the far agent has not answered in time.
	Unheard bool `json:"unheard"`
}

const (
	shortSilence = 5 * time.Second
	// longSilence is for a server that has read a request and queued it, which looks like one that is slow to answer.
	longSilence = 5 * time.Minute
	// maxHandshake is how much a server may read before it gives a connection to a worker.
	maxHandshake = 16 << 10
)

// viewMark precedes the answer in a refusal.
const viewMark = "its server is "

var (
	errNoConnection = &Error{Stale, "the connection is not open"}
	errServerHidden = &Error{Unconfirmed, "the agent cannot see the server's socket"}
)

// A question is how to ask about one connection. Its header is unset until the far agent knows that.
type question struct {
	ticket, to string
	header     header
}

func newHandle() string { return rand.Text() }

// takeQuestions lets whoever has the handle ask about a connection, until stop is called.
func (s *Service) takeQuestions(handle string, q question) (stop func()) {
	if handle != "" {
		s.questions.Store(handle, q)
	}
	return func() { s.questions.Delete(handle) }
}

// ViewServer asks the far agent about the connection whose Accepted had this handle.
func (s *Service) ViewServer(ctx context.Context, handle string) (view ServerView, _ error) {
	found, open := s.questions.Load(handle)
	if !open {
		return view, errNoConnection
	}
	q := found.(question)
	if q.header.verb == "" {
		return view, nil
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	out, err := s.session.Send(ctx, stream.Flow{Ticket: q.ticket, ID: newFlowID()}, q.to, q.header.String())
	if err == nil {
		err = cmp.Or(out.Wait(), errBadHeader)
	}
	if _, answer, answered := strings.Cut(err.Error(), viewMark); answered {
		err = json.NewDecoder(strings.NewReader(answer)).Decode(&view)
	} else if ctx.Err() != nil { // The caller may ask again, until a far agent that stays away has broken the connection.
		return ServerView{Unheard: true}, nil
	}
	return view, err
}

// answerQuestion is the far end of ViewServer.
func (s *Service) answerQuestion(key coflow.FlowKey, from string, h header) {
	view, err := s.viewOwnServer(key.Coflow, from, h)
	if err == nil {
		answer, _ := json.Marshal(view)
		err = errors.New(viewMark + string(answer))
	}
	s.agent.Refuse(key, err.Error())
}

func (s *Service) viewOwnServer(id coflow.ID, from string, h header) (ServerView, error) {
	if h.claim.Serial != 0 {
		for _, peer := range s.agent.Hosts() {
			if peer.Name != from {
				continue
			}
			if tuple, destroyed, found := s.inPlace.ServerOfClaim(id, h.claim, peer.Host); found {
				return viewOf(tuple.Local, tuple.Peer, 0, destroyed)
			}
		}
		return ServerView{}, errNoConnection
	}
	found, open := s.dials.Load(coflow.FlowKey{Coflow: id, Flow: h.after})
	if !open {
		return ServerView{}, errNoConnection
	}
	dial := found.(*targetDial)
	if !isClosed(dial.done) { // The exit answers before that only after a long wait for room in the backlog.
		return ServerView{Ignoring: true}, nil
	} else if dial.err != nil {
		return ServerView{}, errNoConnection
	}
	server, ours := dial.target.ends()
	return viewOf(server, ours, dial.target.device.Load(), dial.target.wasSeen.Load())
}
