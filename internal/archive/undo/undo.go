// Package undo is what the root key does about stolen working keys: it revokes them, and undoes what they signed.
//
// An undo only adds back. Honest work that was signed with the same keys cannot be told from the thief's,
// and taking away a copy that it made could lose an item. So those copies stay, and count once they are proved.
package undo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// longestPause is the most time between two looks at the mesh.
const longestPause = 10 * time.Second

// A Request says which keys are stolen, and what to do about it.
type Request struct {
	// Names are those of the stolen keys. With none, all working keys are.
	// A name stands for every key that has had it since change After.
	Names []string
	// After is the last change that is known to be the archive's own. If it is 0, the keys are only revoked.
	After uint64
	// Servers are auditors or mirrors to ask before those that the genesis lists.
	Servers []string
	// Fetcher reaches the providers that hold names.
	Fetcher *fetch.Fetcher
	// Say hears what the work waits for.
	Say func(text string)
}

// Result says what was done.
type Result struct {
	// Revoked has the names of the keys.
	Revoked []string `json:"revoked"`
	// NewKey is the file of the archive's new main key, if the old one was revoked.
	NewKey string `json:"new_key,omitempty"`
	// Restored is nil unless this run has signed an undo.
	Restored *Restored `json:"restored,omitempty"`
}

// A run is one execution of Run.
type run struct {
	Request
	Result
	archive  *archive.Archive
	theft    Theft
	caughtUp bool
	// adoptedBefore is the newest change that was adopted when the keys were revoked.
	adoptedBefore uint64
	main          *keys.Secret // the new main key, once it is made
}

// Run revokes stolen keys, undoes what they signed, and returns once a verdict has adopted that. It needs only
// the root key. If it is interrupted it can be run again, and then replaces the main key once more.
func Run(ctx context.Context, a *archive.Archive, request Request) (Result, error) {
	if a.Genesis == nil {
		return Result{}, errors.New("the mesh is not founded yet, so no key can have done harm; make a new archive")
	}
	if _, divided := a.Version.Charter().Authority(); !divided {
		return Result{}, fmt.Errorf("this archive has no root key; %w", archive.ErrNeedsUpgrade)
	}
	r := &run{Request: request, archive: a}
	a.Guard = func(mesh.Roster) error { return nil } // auditors may hold the thief's changes, which are void
	if err := r.findKeys(); err != nil {
		return r.Result, err
	}
	if _, err := a.Root(); err != nil {
		return r.Result, err
	}
	if err := r.prevail(ctx); err != nil {
		return r.Result, err
	}
	if err := r.finish(); err != nil {
		return r.Result, err
	}
	if err := r.readNames(ctx); err != nil {
		r.Say(fmt.Sprintf("this folder lacks some names until 'auditmesh archive recover' fetches them: %v", err))
	}
	return r.Result, nil
}

// finish says which changes of the revoked keys were adopted after all, and notes that this command's own lost changes are replaced.
func (r *run) finish() error {
	a := r.archive
	var kept []uint64
	for seq := r.adoptedBefore + 1; seq <= a.Store.Head().Seq && r.After == 0; seq++ {
		if h, err := a.Store.Header(seq); err != nil {
			return err
		} else if slices.Contains(r.theft.Keys, h.Signer) {
			kept = append(kept, seq)
		}
	}
	if len(kept) > 0 {
		r.Say(fmt.Sprintf("%d changes of those keys were adopted meanwhile, along with other keys' later work; if they are a thief's, run 'auditmesh archive undo --after %d'", len(kept), kept[0]-1))
	}
	a.LostOwn() // a verdict has adopted the change that replaces them
	return a.NoteDone()
}

// readNames brings the names into the folder, as the root's change has left them.
func (r *run) readNames(ctx context.Context) error {
	a := r.archive
	lock, err := a.LockNames()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := a.ActAsRoot(); err != nil {
		return err
	}
	defer func() { a.Secret = nil }()
	return names.Fetch(ctx, a, r.Fetcher)
}

// findKeys looks the stolen keys up.
func (r *run) findKeys() error {
	a := r.archive
	named, err := keysSince(a.Store, cmp.Or(r.After, a.Store.Head().Seq))
	if err != nil {
		return err
	}
	r.Revoked = slices.Compact(slices.Sorted(slices.Values(r.Names)))
	if len(r.Names) == 0 {
		r.Revoked = slices.Sorted(maps.Keys(named))
	}
	r.theft = Theft{After: r.After, Root: a.Version.Charter().Root()}
	for _, name := range r.Revoked {
		if len(named[name]) == 0 {
			return fmt.Errorf("the archive has no working key named %q; 'auditmesh archive keys' lists them", name)
		}
		for _, key := range named[name] {
			if !slices.Contains(r.theft.Keys, key) {
				r.theft.Keys = append(r.theft.Keys, key)
			}
		}
	}
	if n := len(r.theft.Keys); n > mesh.MaxWorkingKeys {
		return fmt.Errorf("those names have had %d keys since change %d, and one undo takes %d; name fewer at a time", n, r.After, mesh.MaxWorkingKeys)
	}
	return nil
}

// keysSince returns, for each name, all working keys that have had it from a change on.
//
// That includes a main key which an earlier run of the same undo has made. A thief who still has the machine
// may have taken it too, and nothing tells that case from a run that was interrupted.
func keysSince(store *catalog.Store, change uint64) (map[string][]keys.SignKey, error) {
	named := map[string][]keys.SignKey{}
	for seq := store.Head().Seq; ; {
		charter, since, err := store.Charter(seq)
		if err != nil {
			return nil, err
		}
		authority, divided := charter.Authority()
		if !divided {
			return nil, fmt.Errorf("cannot undo after change %d, since the archive has had a root key only from change %d on", change, seq+1)
		}
		for _, key := range authority.Working {
			if !slices.Contains(named[key.Name], key.Key) {
				named[key.Name] = append(named[key.Name], key.Key)
			}
		}
		if since <= change {
			return named, nil
		}
		seq = since - 1
	}
}

// prevail signs and sends the root's change until a verdict adopts it. It can lose only to the changes
// of keys that are not stolen, which take along the stolen keys' changes before them, and to those that were about to be adopted when the revocation came.
func (r *run) prevail(ctx context.Context) error {
	a, said := r.archive, ""
	for pause := time.Duration(0); wait.For(ctx, pause); pause = min(a.Genesis.Schedule.SlotLength(), longestPause) {
		obstacle, err := r.try(ctx)
		if obstacle == "" || err != nil {
			return err
		}
		if obstacle != said {
			said = obstacle
			r.Say(obstacle)
		}
	}
	return ctx.Err()
}

// try does one round of prevail, and returns what it must wait for, if anything.
func (r *run) try(ctx context.Context) (obstacle string, err error) {
	a := r.archive
	// A service in the same folder may have put a thief's change in the place of ours.
	_ = a.HoldNewest() // no damage to the folder may hold up the revocation, and catching up reports it
	if err := deliver.Revoke(ctx, a, r.theft.Keys); err != nil {
		return fmt.Sprintf("waiting, since %v", err), nil
	}
	adopted, err := recovery.CatchUpWithout(ctx, a, r.Servers, r.theft.Keys)
	if err != nil {
		if _, unvouched := deliver.Vouch(ctx, a, 0); unvouched != nil { // auditors that wait for the word serve no verdict
			err = unvouched
		}
		return fmt.Sprintf("waiting, since %v", err), nil
	}
	if !r.caughtUp { // the folder may have lacked the newest keys
		r.caughtUp, r.adoptedBefore = true, adopted.Seq
		if err := r.findKeys(); err != nil {
			return "", err
		}
		return r.try(ctx)
	}
	charter, _, err := a.Store.Charter(adopted.Seq)
	if err != nil || r.isDone(charter) {
		return "", err
	}
	if !r.isDone(a.Version.Charter()) {
		if err := r.sign(ctx); err != nil {
			return "", err
		}
	}
	if d, err := deliver.Submit(ctx, a); err != nil || !d.Enough {
		return "the keys are revoked; waiting for the auditors to take the root's change, as they do after the next verdict", nil
	}
	return "the keys are revoked; waiting for a verdict to adopt the root's change", nil
}

// isDone reports whether a charter is from after the root's change.
func (r *run) isDone(charter *mesh.Charter) bool {
	authority, _ := charter.Authority()
	same := func(u mesh.Undo) bool { return u.After == r.After && slices.Equal(u.Keys, r.theft.Keys) }
	return !slices.ContainsFunc(r.theft.Keys, charter.MaySign) && (r.After == 0 || slices.ContainsFunc(authority.Undone, same))
}

// sign signs the root's change on the folder's newest. It does nothing that the catalog says is owed, since a thief may have written that.
func (r *run) sign(ctx context.Context) error {
	a := r.archive
	lock, err := a.LockNames()
	if err != nil {
		return err
	}
	defer lock.Close()
	defer a.Close()
	if err := a.Exclude(); err != nil {
		return err
	}
	if err := a.ActAsRoot(); err != nil {
		return err
	}
	defer func() { a.Secret = nil }()
	if err := r.replaceMain(); err != nil {
		return err
	}
	fix := new(repair)
	if r.After != 0 {
		if fix, err = r.prepare(ctx); err != nil {
			return err
		}
		r.Restored = &fix.Restored
	}
	err = a.EditKeys(&fix.Draft, func(e *archive.KeyEdit) error {
		if slices.Contains(r.theft.Keys, a.Version.Charter().Archive) {
			e.ReplaceMain(r.main)
		}
		e.Remove(r.theft.Keys...)
		if r.After != 0 {
			e.Undone = append(e.Undone, mesh.Undo{After: r.After, Change: a.Store.Head().Seq + 1, Keys: r.theft.Keys, Listed: fix.Listed})
		}
		return nil
	})
	if err != nil {
		return err
	}
	if r.After != 0 {
		fix.Charter.AddStolenPayees(mesh.StolenPayees{Undo: a.Store.Head().Seq + 1, Stretches: fix.stretches})
	}
	if err := a.Commit(fix.Draft); err != nil || r.After == 0 {
		return err
	}
	// The thief may have used this folder, and the new key must not sign what that left.
	return names.ForgetDraftsOf(a, r.theft.Keys)
}

// replaceMain makes a new main key if the present one is stolen, and saves it before any change names it.
func (r *run) replaceMain() error {
	a := r.archive
	if r.main != nil || !slices.Contains(r.theft.Keys, a.Version.Charter().Archive) {
		return nil
	}
	r.main, r.NewKey = keys.Generate(), a.KeyPath
	return a.ReplaceKeyFile(r.main, r.theft.Keys...)
}
