package deliver

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// keepUpTime is how long a command that gives no word spends on fetching the latest head.
const keepUpTime = 2 * time.Second

// ErrMeshWaits means that auditors wait for the archive's word, and too few others run to vouch for them.
var ErrMeshWaits = errors.New("the auditors wait for the archive's word")

// Vouching says who was given the word.
type Vouching struct {
	// Epoch is that of the last verdict, by the word.
	Epoch  mesh.Epoch        `json:"epoch"`
	Given  int               `json:"given"`
	Failed []archive.Problem `json:"failed"`
}

// Vouch gives the word to auditors that wait for it, if that is safe with no person to name the
// epoch. It needs a key only if somebody waits. No pending change holds it up, but it fails with ErrStale if the folder lacks an adopted one.
// seen is the latest verdict that the caller has verified, or zero.
//
// The error wraps ErrMeshWaits if the mesh still cannot go on. The Vouching is valid all the same.
func Vouch(ctx context.Context, a *archive.Archive, seen mesh.Epoch) (*Vouching, error) {
	return VouchUnlessRefused(ctx, a, seen, nil)
}

// VouchUnlessRefused is Vouch for a caller with a condition of its own. Unless refusal is nil,
// it is called just before any word is signed, and its error is the reason for signing none.
func VouchUnlessRefused(ctx context.Context, a *archive.Archive, seen mesh.Epoch, refusal func(context.Context) error) (*Vouching, error) {
	r, err := newRound(ctx, a, seen, nil)
	if err != nil {
		return nil, err
	}
	r.refusal = refusal
	return r.vouch(ctx)
}

func (r *round) vouch(ctx context.Context) (_ *Vouching, err error) {
	a := r.archive
	if r.begun() {
		err = spendFoundingWord(a)
	}
	r.sendCarried(ctx)
	var refusal error
	if OwesFoundingWord(a) && !r.begun() && r.HasQuorum(a.Genesis.Charter.Roster) {
		needed := r.AnyWaits()
		if refusal = r.give(ctx, r.Recipients()); !needed { // the mesh starts even if the key is missing
			err = spendFoundingWord(a)
		}
	} else if r.AnyWaits() {
		urls, unsure := r.Unattended()
		refusal = cmp.Or(r.give(ctx, urls), unsure)
	}
	return &r.Vouching, errors.Join(r.outcome(refusal), err)
}

// VouchFor gives a person's word that no verdict follows epoch final. It refuses if the archive knows
// of a later one, or an auditor or one of the given mirrors proves one, and if such a mirror proves none at all.
func VouchFor(ctx context.Context, a *archive.Archive, final mesh.Epoch, mirrors []string) (*Vouching, error) {
	r, err := newRound(ctx, a, 0, mirrors)
	if err != nil {
		return nil, err
	}
	if !r.AnyWaits() {
		return &r.Vouching, nil
	}
	if err := checkLast(final, r.Proved); err != nil {
		return nil, err
	}
	return &r.Vouching, r.outcome(r.give(ctx, r.Recipients()))
}

// checkLast returns nil if the epoch that a person has named is the latest that is proved.
func checkLast(named, proved mesh.Epoch) error {
	switch {
	case proved > named:
		return fmt.Errorf("epoch %d is not the last: a server has proved verdict %d", named, proved)
	case proved < named:
		return fmt.Errorf("no server proves verdict %d, and the latest verdict is %d; start the auditors with --bootstrap at one that has it", named, proved)
	}
	return nil
}

// A round is one poll of the auditors, and the words that it leads to.
type round struct {
	vouch.Poll
	Vouching
	archive *archive.Archive
	names   map[string]string           // by URL, of all that were asked
	refusal func(context.Context) error // the caller's condition, or nil
}

// newRound asks every roster that may be in office for its status, and for proof of its verdicts.
func newRound(ctx context.Context, a *archive.Archive, seen mesh.Epoch, mirrors []string) (*round, error) {
	likely, err := rosters(ctx, a, a.Version.Charter().Roster)
	if err != nil {
		return nil, err
	}
	r := &round{Poll: vouch.Poll{Rosters: likely, Answers: map[string]vouch.Request{}}, archive: a, names: map[string]string{}}
	r.ask(ctx)
	f, err := loadFinality(a)
	f.see(seen)
	if !r.AnyWaits() {
		r.keepUp(ctx, f)
		return r, ctx.Err()
	}
	if err == nil {
		err = r.prove(ctx, f, mirrors)
	}
	return r, cmp.Or(ctx.Err(), err)
}

// keepUp stores the latest verdict of a mesh that needs no word. Nothing is decided by it now, so it may fail.
func (r *round) keepUp(ctx context.Context, f *finality) {
	ctx, cancel := context.WithTimeout(ctx, keepUpTime)
	defer cancel()
	if r.Proved = f.header().Epoch; r.Ahead(r.Rosters[0]) > 0 {
		_ = f.learn(ctx, slices.Sorted(maps.Keys(r.Answers)))
	}
	r.Proved = f.epoch()
	_ = f.save()
}

// prove finds the latest verdict that anybody proves. That verdict, and no auditor's
// claim, says which rosters may be in office. Any of their seats that were left out are asked too.
func (r *round) prove(ctx context.Context, f *finality, mirrors []string) (err error) {
	for _, mirror := range mirrors {
		if err := f.learnFromMirror(ctx, mirror); err != nil {
			return err
		}
	}
	for answered := 0; answered < len(r.Answers); r.ask(ctx) {
		answered = len(r.Answers)
		if err := f.learn(ctx, slices.Concat(mirrors, slices.Sorted(maps.Keys(r.Answers)))); err != nil {
			return err
		}
		if r.Rosters, err = f.rosters(); err != nil {
			return err
		}
	}
	r.Proved = f.epoch()
	_ = f.save() // a folder that cannot be written must still be able to restart the mesh
	if err := f.checkKnowsRosters(ctx); err != nil {
		return err
	}
	r.show(ctx, f.certificate())
	return nil
}

// ask adds the answers of the seats that have not been asked yet.
func (r *round) ask(ctx context.Context) {
	s := &survey{rosters: r.Rosters}
	for _, seat := range slices.Concat(r.Rosters...) {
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
	meshID := r.archive.Genesis.ID()
	s.ask(ctx, grace, func(ctx context.Context, url string) error {
		request, err := askRequest(ctx, url, meshID)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			r.Answers[url] = request
		}
		return err
	})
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

// give signs the word for the auditors at some URLs, and sends it.
func (r *round) give(ctx context.Context, urls []string) error {
	if len(urls) == 0 {
		return nil
	}
	if r.refusal != nil {
		if err := r.refusal(ctx); err != nil {
			return err
		}
	}
	for signer, err := range r.archive.SignersOfWord(anyMarked(r.Poll, urls)) {
		if err != nil {
			return err
		}
		r.Failed = slices.DeleteFunc(r.Failed, func(p archive.Problem) bool {
			return slices.ContainsFunc(urls, func(url string) bool { return r.names[url] == p.What })
		})
		if urls, err = r.send(ctx, signFor(r.archive, signer, r.Poll, urls)); err != nil || len(urls) == 0 || !r.Stuck() {
			return err
		}
	}
	return nil
}

func anyMarked(poll vouch.Poll, urls []string) bool {
	return slices.ContainsFunc(urls, func(url string) bool { return poll.Answers[url].Marked })
}

// signFor signs the word for the auditors at some URLs.
func signFor(a *archive.Archive, signer *keys.Secret, poll vouch.Poll, urls []string) map[string]vouch.Word {
	words := map[string]vouch.Word{}
	for _, url := range urls {
		words[url] = vouch.Sign(signer, a.Genesis.ID(), poll.Answers[url], a.Now())
	}
	return words
}

// send posts words by URL, all at once. It returns the URLs that have refused the key.
func (r *round) send(ctx context.Context, words map[string]vouch.Word) (refused []string, _ error) {
	if len(words) == 0 {
		return nil, nil
	}
	if err := r.checkMayStart(); err != nil {
		return nil, err
	}
	if err := spendFoundingWord(r.archive); err != nil {
		return nil, err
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
			if status, answered := errors.AsType[*remote.StatusError](errs[i]); answered && status.Code == http.StatusForbidden {
				refused = append(refused, url)
			}
			continue
		}
		r.Epoch, r.Given = words[url].Final, r.Given+1
		r.Answers[url] = vouch.Request{Final: words[url].Final, Vouches: true}
	}
	return refused, nil
}

// outcome returns nil if the mesh can go on, and otherwise says why not and what to do.
func (r *round) outcome(refusal error) error {
	if !r.Stuck() {
		return nil
	}
	if r.archive.LoadKey() != nil && !r.archive.HasRoot() {
		return r.noteRequests()
	}
	switch {
	case errors.Is(refusal, vouch.ErrUnsure):
		return fmt.Errorf("%w, and %w; if you know that verdict %d is the mesh's last, run 'auditmesh archive vouch --epoch %[3]d'",
			ErrMeshWaits, refusal, r.Proved)
	case errors.Is(refusal, archive.ErrNeedsRoot) && len(r.Failed) > 0:
		return fmt.Errorf("%w, and %q refused it: %s; %w", ErrMeshWaits, r.Failed[0].What, r.Failed[0].Why, refusal)
	case errors.Is(refusal, archive.ErrNeedsRoot):
		return errors.Join(r.noteRequests(), refusal)
	case refusal != nil:
		return fmt.Errorf("%w: %w", ErrMeshWaits, refusal)
	case len(r.Failed) > 0:
		return fmt.Errorf("%w, and %q refused it: %s", ErrMeshWaits, r.Failed[0].What, r.Failed[0].Why)
	}
	return fmt.Errorf("%w, and some have yet to fetch verdict %d", ErrMeshWaits, r.Proved)
}
