package route

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// errModuleGone means that a provider has signed that it lacks a module.
var errModuleGone = errors.New("the job's provider says that it lacks the module")

// fetchModule gets a module or a part, of at most the given size, from the job's provider if no auditor serves it. It is rationed and judged as the input is.
func (n *Network) fetchModule(ctx context.Context, view audit.View, rec *job.Record, part job.Part, order *rerun.Fetch) ([]byte, rerun.Outcome) {
	if !order.Holders {
		return nil, rerun.Outcome{Err: rerun.ErrIncomplete, Starved: true}
	}
	ctx, stop := context.WithTimeout(ctx, order.Turn)
	defer stop()
	params := view.Charter.Params
	client := n.Fetcher(params.AnswerTime()).HTTPClient()
	defer client.CloseIdleConnections()
	module, err := askForModule(ctx, client, source(&view, rec.Provider), part.Hash, part.Size, order.Probe)
	var blame error
	switch {
	case err == nil && order.Probe:
		return nil, rerun.Outcome{Err: rerun.ErrIncomplete}
	case err == nil:
		n.KeepModule(part.Hash, module)
		return module, rerun.Outcome{}
	case fetch.OutcomeOf(err) == mesh.NotAsked:
		blame = rerun.ErrOwnTrouble
	case ctx.Err() != nil:
		blame = rerun.ErrIncomplete
	default:
		blame = rerun.ErrRefused
	}
	return nil, rerun.Outcome{Err: fmt.Errorf("%w, module %s: %w", blame, part.Hash.Short(), err), Starved: true, ModuleGone: errors.Is(err, errModuleGone)}
}

// askForModule downloads a module from a provider. A probe only tests whether it would send one.
func askForModule(ctx context.Context, client *http.Client, from fetch.Source, hash mesh.Hash, limit uint64, probe bool) ([]byte, error) {
	denial := job.NoModule{Module: hash, Nonce: rand.Text()}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(from.URL, "/")+job.ModulePath+hash.String()+"?nonce="+denial.Nonce, nil)
	if err != nil {
		return nil, err
	}
	answer, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	var signature keys.Signature
	switch {
	case signature.UnmarshalText([]byte(answer.Header.Get(job.NoModuleHeader))) == nil && denial.Verify(from.Key, signature):
		return nil, errModuleGone
	case answer.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("the job's provider answers with status %d", answer.StatusCode)
	case probe:
		return nil, nil
	}
	module, err := io.ReadAll(io.LimitReader(answer.Body, int64(limit)))
	if err == nil && job.ModuleHash(module) != hash {
		return nil, errors.New("the job's provider sends other bytes")
	}
	return module, err
}
