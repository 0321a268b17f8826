package deliver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// foundingFile names a mesh that has not been given the founding word yet. The note is of what is
// still due, so that a folder that is recovered, or made by an earlier release, gives none.
const foundingFile = "founding-word.json"

// ErrMeshWaits means that auditors wait for the archive's word, and too few others run to vouch for them.
var ErrMeshWaits = errors.New("the auditors wait for the archive's word")

// Vouching says who was given the word.
type Vouching struct {
	// Epoch is that of the last verdict, by the word.
	Epoch  mesh.Epoch        `json:"epoch"`
	Given  int               `json:"given"`
	Failed []archive.Problem `json:"failed"`
}

// NoteFounding lets the folder give the founding word for a new mesh, once.
func NoteFounding(a *archive.Archive, g *mesh.Genesis) error {
	return a.WriteNote(foundingFile, g.ID())
}

// OwesFoundingWord reports whether the founding word is still to be given.
func OwesFoundingWord(a *archive.Archive) bool {
	var owed mesh.Hash
	found, err := a.ReadNote(foundingFile, &owed)
	return found && err == nil && a.Genesis != nil && owed == a.Genesis.ID()
}

// Vouch gives the word to auditors that wait for it, if that is safe with no person to name the
// epoch. Call it after Submit has found the folder up to date. It needs the key only if somebody waits.
// seen is the latest verdict that the caller has verified, or zero.
//
// The error wraps ErrMeshWaits if the mesh still cannot go on. The Vouching is valid all the same.
func Vouch(ctx context.Context, a *archive.Archive, seen mesh.Epoch) (*Vouching, error) {
	r, err := pollAuditors(ctx, a)
	if err != nil {
		return nil, err
	}
	r.Seen = seen
	if r.begun() {
		err = spendFoundingWord(a)
	}
	r.sendCarried(ctx)
	var refusal error
	if OwesFoundingWord(a) && !r.begun() && r.HasQuorum(a.Genesis.Charter.Roster) {
		needed := r.AnyWaits()
		if refusal = r.give(ctx, a.Genesis.Schedule.First-1); !needed { // the mesh starts even if the key is missing
			err = spendFoundingWord(a)
		}
	} else if r.AnyWaits() {
		var final mesh.Epoch
		if final, refusal = r.Unattended(); refusal == nil {
			refusal = r.give(ctx, final)
		}
	}
	return &r.Vouching, errors.Join(r.outcome(refusal), err)
}

// VouchFor gives a person's word that no verdict follows epoch final. It refuses if an auditor,
// or one of the given mirrors, proves a later one, and if such a mirror proves none at all.
func VouchFor(ctx context.Context, a *archive.Archive, final mesh.Epoch, mirrors []string) (*Vouching, error) {
	r, err := pollAuditors(ctx, a)
	if err != nil {
		return nil, err
	}
	if !r.AnyWaits() {
		return &r.Vouching, nil
	}
	proved, err := latestProved(ctx, a.Genesis, slices.Concat(mirrors, slices.Sorted(maps.Keys(r.names))))
	if errors.Is(err, remote.ErrTwoHistories) || ctx.Err() != nil {
		return nil, errors.Join(err, ctx.Err())
	}
	for _, mirror := range mirrors {
		epoch, err := latestProved(ctx, a.Genesis, []string{mirror})
		if err != nil {
			return nil, fmt.Errorf("%s shows no verdict, so it may have a later one; try again, or leave it out: %w", mirror, err)
		}
		proved = max(proved, epoch)
	}
	switch {
	case proved > final:
		return nil, fmt.Errorf("epoch %d is not the last: a server proves verdict %d", final, proved)
	case proved < final:
		return nil, fmt.Errorf("no server proves verdict %d, and the latest is %d; start the auditors with --bootstrap at one that has it", final, proved)
	}
	return &r.Vouching, r.outcome(r.give(ctx, final))
}

// latestProved returns the latest epoch that the servers prove to be final. With an error, that is the one before the first.
func latestProved(ctx context.Context, g *mesh.Genesis, servers []string) (mesh.Epoch, error) {
	pool := remote.New(g, remote.Options{Servers: servers, Only: true, HTTP: remote.CatchingUp(AuditorClient)})
	found, err := pool.Latest(ctx, pool.Origin(), pool.Servers()...)
	if err != nil {
		return g.Schedule.First - 1, err
	}
	return found.Head.Epoch, nil
}

// A round is one poll of the auditors, and the words that it leads to.
type round struct {
	vouch.Poll
	Vouching
	archive *archive.Archive
	names   map[string]string // by URL, of all that were asked
}

// pollAuditors asks every roster that may be in office for its status.
func pollAuditors(ctx context.Context, a *archive.Archive) (*round, error) {
	known, err := rosters(ctx, a, a.Version.Charter().Roster)
	if err != nil {
		return nil, err
	}
	r := &round{Poll: vouch.Poll{Rosters: known, Answers: map[string]vouch.Request{}}, archive: a, names: map[string]string{}}
	s := &survey{rosters: known}
	for _, seat := range slices.Concat(known...) {
		if _, listed := r.names[seat.URL]; !listed {
			r.names[seat.URL], s.targets = seat.Name, append(s.targets, seat)
		}
	}
	var mu sync.Mutex
	grace := func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		if r.AnyWaits() {
			return transfer.AskTimeout // every seat's answer counts
		}
		return stragglerWait
	}
	meshID := a.Genesis.ID()
	s.ask(ctx, grace, func(ctx context.Context, url string) error {
		request, err := askRequest(ctx, url, meshID)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			r.Answers[url] = request
		}
		return err
	})
	return r, ctx.Err()
}

func askRequest(ctx context.Context, url string, meshID mesh.Hash) (vouch.Request, error) {
	ctx, cancel := context.WithTimeout(ctx, transfer.AskTimeout)
	defer cancel()
	var status struct {
		vouch.Request
		Genesis mesh.Hash `json:"genesis"`
		Phase   string    `json:"phase"`
	}
	data, err := remote.NewServer(url, AuditorClient).Get(ctx, StatusPath, maxStatusBytes)
	switch {
	case err != nil:
	case json.Unmarshal(data, &status) != nil || status.Genesis != meshID:
		err = errors.New("it is no auditor of this mesh")
	case status.Phase == "stopped":
		err = errors.New("it has not read its folder yet")
	}
	return status.Request, err
}

// begun reports whether the mesh is known to have a verdict.
func (r *round) begun() bool { return r.Newest() >= r.archive.Genesis.Schedule.First }

// reviewFoundingWord spends the founding word if the mesh has begun without it, or may yet. No word follows a
// delivery that is not enough. But auditors that started in time need none, and pass the catalog on.
func reviewFoundingWord(ctx context.Context, a *archive.Archive, d *Delivery) error {
	if !OwesFoundingWord(a) {
		return nil
	}
	r, err := pollAuditors(ctx, a)
	if err == nil && (r.begun() || !d.Enough && !r.AllWait()) {
		return spendFoundingWord(a)
	}
	return err
}

// spendFoundingWord must come before any word leaves the folder, so that a crash cannot leave it owed.
func spendFoundingWord(a *archive.Archive) error {
	if !OwesFoundingWord(a) {
		return nil
	}
	if err := a.RemoveNote(foundingFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// give signs the word for each auditor that can use it, and sends it.
func (r *round) give(ctx context.Context, final mesh.Epoch) error {
	urls := r.Recipients(final)
	if len(urls) == 0 {
		return nil
	}
	if err := r.archive.LoadKey(); err != nil {
		return err
	}
	words := map[string]vouch.Word{}
	for _, url := range urls {
		words[url] = vouch.Sign(r.archive.Secret, r.archive.Genesis.ID(), r.Answers[url], r.archive.Now())
	}
	return r.send(ctx, words)
}

// send posts words by URL, all at once.
func (r *round) send(ctx context.Context, words map[string]vouch.Word) error {
	if len(words) == 0 {
		return nil
	}
	if err := spendFoundingWord(r.archive); err != nil {
		return err
	}
	urls := slices.Sorted(maps.Keys(words))
	errs := make([]error, len(urls))
	var posts sync.WaitGroup
	for i, url := range urls {
		posts.Go(func() {
			body, _ := json.Marshal(words[url]) // it is plain data
			_, errs[i] = remote.NewServer(url, AuditorClient).Send(ctx, http.MethodPost, vouch.Path, body)
		})
	}
	posts.Wait()
	for i, url := range urls {
		if errs[i] != nil {
			r.Failed = append(r.Failed, archive.Problem{What: r.names[url], Why: errs[i].Error()})
			continue
		}
		r.Epoch, r.Given = words[url].Final, r.Given+1
		r.Answers[url] = vouch.Request{Final: words[url].Final, Vouches: true}
	}
	return nil
}

// outcome returns nil if the mesh can go on, and otherwise says why not and what to do.
func (r *round) outcome(refusal error) error {
	if !r.Stuck() {
		return nil
	}
	if r.archive.LoadKey() != nil {
		return r.noteRequests()
	}
	switch {
	case errors.Is(refusal, vouch.ErrUnsure):
		return fmt.Errorf("%w, and %w; if you know that verdict %d is the mesh's last, run 'auditmesh archive vouch --epoch %[3]d'",
			ErrMeshWaits, refusal, r.Newest())
	case refusal != nil:
		return fmt.Errorf("%w: %w", ErrMeshWaits, refusal)
	case len(r.Failed) > 0:
		return fmt.Errorf("%w, and %q refused it: %s", ErrMeshWaits, r.Failed[0].What, r.Failed[0].Why)
	}
	return fmt.Errorf("%w, and some have yet to fetch verdict %d", ErrMeshWaits, r.Newest())
}
