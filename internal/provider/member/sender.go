package member

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A Sender delivers a folder's requests.
type Sender struct {
	*Folder
	HTTP *http.Client
	// Charter returns the newest that a verdict has announced, which says whose answers are the archive's.
	Charter func(context.Context) *mesh.Charter
}

func (s *Sender) reception(state State) reception.Client {
	return reception.Client{URL: state.Reception, HTTP: s.HTTP}
}

// Info asks the reception for this machine's public address, and the relays that the archive suggests.
func (s *Sender) Info(ctx context.Context) (reception.Info, error) {
	state, err := s.State()
	if err != nil {
		return reception.Info{}, err
	}
	return s.reception(state).Info(ctx)
}

// Relays returns the host:port of each relay that the archive suggests, or none if the reception has no list with the archive's signature.
// A daemon that has just started may not know the archive's newest key, so it waits for that until ctx ends.
func (s *Sender) Relays(ctx context.Context) ([]string, error) {
	info, err := s.Info(ctx)
	if err != nil {
		return nil, err
	}
	relays, unsigned := info.Relays.Open(s.Genesis.ID())
	if unsigned != nil {
		return nil, nil //nolint:nilerr // the reception has answered, and has no list
	}
	for !s.Charter(ctx).Allows(info.Relays.Key, mesh.MayEnroll) {
		if !wait.For(ctx, lookEvery) {
			return nil, fmt.Errorf("the reception's list is signed by a key that is not known to be the archive's: %w", ctx.Err())
		}
	}
	return relays.Hosts, nil
}

// Test has the reception check that the daemon answers at a URL.
func (s *Sender) Test(ctx context.Context, url string) error {
	state, err := s.State()
	if err != nil {
		return err
	}
	test := request.Test{URL: url}
	if join := state.Last(Join); join != nil {
		test.Pass = join.Change.Join.Pass
	}
	signed, err := request.Sign(s.Secret, s.Genesis.ID(), test)
	if err != nil {
		return err
	}
	return s.reception(state).Test(ctx, signed)
}

// SendAll tries each unfinished request once, and records what became of it. It fails only if the folder does.
//
// It stops at a request that may still be queued, since a later one would take its place there.
func (s *Sender) SendAll(ctx context.Context) error {
	state, err := s.State()
	for _, r := range state.Requests {
		if replied, err := s.send(ctx, r.Topic); !replied {
			return err
		}
	}
	return err
}

func (s *Sender) send(ctx context.Context, topic Topic) (replied bool, err error) {
	var due *request.Request
	state, err := s.Update(func(state *State) {
		if r := state.Last(topic); r != nil && state.ready(*r) {
			state.number(r, time.Now())
			due = r.message(time.Now())
		}
	})
	if err != nil || due == nil {
		return err == nil, err
	}
	answer, by, failure := s.exchange(ctx, s.reception(state), *due)
	if ctx.Err() != nil {
		return false, nil
	}
	root := answer.CutRoot()
	rejection, rejected := errors.AsType[*reception.Rejection](failure)
	rejected = rejected && !rejection.Temporary()
	_, err = s.Update(func(state *State) {
		if failure == nil {
			if r := state.sent(due.Number); r != nil {
				r.Answered = Answered{By: by, In: answer.Catalog, Root: root, At: millis(time.Now())}
			}
			state.answeredAt(time.Now(), due.Number, answer)
		} else if r := state.sent(due.Number); r != nil {
			r.Outcome, r.Reason, r.Rejected = request.Waiting, failure.Error(), rejected
		}
	})
	return err == nil && (failure == nil || rejected), err
}

// exchange returns the archive's own answer to this very request, and the key that signed it.
func (s *Sender) exchange(ctx context.Context, to reception.Client, r request.Request) (_ request.Answer, by keys.SignKey, _ error) {
	meshID := s.Genesis.ID()
	signed, err := request.Sign(s.Secret, meshID, r)
	if err != nil {
		return request.Answer{}, by, err
	}
	reply, err := to.Send(ctx, signed)
	if err != nil {
		return request.Answer{}, by, err
	}
	answer, err := reply.Open(meshID)
	if err != nil || answer.Request != signed.ID(meshID) || !s.Charter(ctx).Allows(reply.Key, mesh.MayEnroll) {
		return request.Answer{}, by, errors.New("the answer is not signed with the archive's key, as the latest verdict gives it")
	}
	return answer, reply.Key, nil
}
