package place

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// sealingDir holds the sealed items while they are uploaded.
	sealingDir  = ".sealing"
	maxPartText = 32 << 20
)

// LinesPerPart is the mean length of a part. A line's own checksum says whether a
// part ends with it, so an edit changes only the part that it is in.
var LinesPerPart uint32 = 1 << 14

// StoreNames keeps the manifest in the mesh, sealed, and reports whether there was
// anything new to store. It gets so many copies, or the archive's number if that
// is more. One change lists all its items and drops the manifest before it, so the
// catalog always has a whole one.
//
// If the mesh has names that cannot be read, it stores the others beside them, and fails.
func StoreNames(ctx context.Context, a *archive.Archive, copies int, how transfer.Copying) (changed bool, err error) {
	if _, err := os.Stat(a.Path(archive.ManifestFile)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	lock, err := a.LockManifest()
	if err != nil {
		return false, err
	}
	defer lock.Close()
	if err := cmp.Or(checkCopies(copies), a.Ready()); err != nil {
		return false, err
	}
	if err := errors.Join(dropOrphans(a), a.Close()); err != nil {
		return false, err
	}
	st := &Storing{Archive: a, How: how, Dir: a.Path(sealingDir), Key: sealed.KeyOf(a.Secret)}
	if st.Found, st.Stored, err = names.MergeNames(ctx, a, how.Fetcher); err != nil {
		return false, err
	}
	wanted, err := StoredCopies(a)
	if err != nil {
		return false, err
	}
	st.Copies = max(copies, cmp.Or(wanted.Copies, names.CopiesOfNames(a, st.Found, st.Stored)))
	defer os.RemoveAll(st.Dir)
	if err := st.seal(ctx); err != nil {
		return false, err
	}
	if err := st.Upload(ctx); err != nil {
		return false, err
	}
	if err := errors.Join(st.List(), a.Close()); err != nil {
		return false, err
	}
	if len(st.Found.Notes) > 0 && len(st.Stored.Merged) > 1 && len(st.Found.Unread) == 0 {
		return st.uploaded, fmt.Errorf("a retired key still reads the older names, which stay until the new ones have as many copies, %d", st.Copies)
	}
	return st.uploaded, names.UnreadError(st.Found.Unread...)
}

// UpdateNames is StoreNames after an edit, with the archive's number of copies. It passes
// over providers that hold nothing, since they may have been emptied in order to leave.
// The edit's change waits for it, so it has little patience, and leaves the rest to place.
func UpdateNames(ctx context.Context, a *archive.Archive, how transfer.Copying) (changed bool, err error) {
	limit := updatePatience
	if info, err := os.Stat(a.Path(archive.ManifestFile)); err == nil {
		limit += time.Duration(info.Size()/updateRate) * time.Second
	}
	ctx, cancel := context.WithTimeoutCause(ctx, limit, errUpdateSlow)
	defer cancel()
	how.Stall, how.Busy = cmp.Or(how.Stall, updateStall), cmp.Or(how.Busy, updateStall)
	admits := how.Targets
	how.Targets = func(p mesh.ProviderID) bool {
		held, err := a.Version.Holdings(p, catalog.Eventually)
		return err == nil && held.Placements > 0 && (admits == nil || admits(p))
	}
	if changed, err = StoreNames(ctx, a, 1, how); err != nil && errors.Is(context.Cause(ctx), errUpdateSlow) {
		err = errUpdateSlow
	}
	return changed, err
}

// UpdateNames gives up on a provider that is silent for updateStall. In all it takes
// updatePatience at most, and a second more for each updateRate bytes of the manifest.
const (
	updateStall    = 3 * time.Second
	updatePatience = 25 * time.Second
	updateRate     = 256 << 10
)

var errUpdateSlow = errors.New("the providers are too slow, or out of reach")

// mendNames stores the names again if one of their items has no readable copy left
// by a verdict. Repair has no other source for those bytes.
func mendNames(ctx context.Context, a *archive.Archive, h *health.Health, policy health.Policy, how transfer.Copying) error {
	s, err := names.ReadStored(a)
	if err != nil || how.DryRun {
		return err
	}
	lost := func(id mesh.ItemID) bool {
		it, _ := a.Listed(id)
		need := h.Assess(it, policy)
		return len(it.Holders) > 0 && need.Missing > 0 && need.Readable == 0
	}
	if !slices.ContainsFunc(slices.AppendSeq(slices.Collect(maps.Keys(s.Merged)), maps.Keys(s.Parts())), lost) {
		return nil
	}
	// An import may hold the manifest for days, and stores the names when it ends.
	defer func(wait func() bool) { a.Wait = wait }(a.Wait)
	a.Wait = func() bool { return false }
	_, err = StoreNames(ctx, a, 1, how)
	return err
}

// Storing is one run of StoreNames.
type Storing struct {
	Archive *archive.Archive
	How     transfer.Copying
	Copies  int
	Dir     string
	Key     sealed.Key
	Found   *archive.SealedItems
	Stored  *names.Stored

	Head     mesh.ItemID
	Parts    []mesh.ItemID
	fresh    []catalog.Item // uploaded, and not yet in the catalog
	uploaded bool
}

// seal writes the manifest's items to the folder. A head that lists the same parts
// is used again, if it can be read.
func (st *Storing) seal(ctx context.Context) error {
	parts, errParts := sealParts(ctx, st.Archive, st.Key, st.Dir)
	r, errReader := transfer.NewReader(st.Archive, st.How.Fetcher, nil)
	if err := cmp.Or(errParts, errReader); err != nil {
		return err
	}
	for _, p := range parts {
		st.Parts = append(st.Parts, p.ID)
	}
	var head []byte
	for _, id := range st.Found.Merged {
		if slices.Equal(st.Parts, st.Stored.Merged[id]) {
			if old, err := r.Whole(ctx, id); err == nil {
				head = old
				break
			}
		}
	}
	if head == nil {
		head = st.Key.SealHead(parts)
	}
	st.Head = content.ID(head)
	return os.WriteFile(filepath.Join(st.Dir, st.Head.String()), head, 0o600)
}

// sealParts writes the manifest's parts to a new folder, each named by its ID.
func sealParts(ctx context.Context, a *archive.Archive, key sealed.Key, dir string) (parts []sealed.Part, err error) {
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return nil, err
	}
	// Going through the entries keeps a damaged manifest from replacing a sound one.
	text, plain := io.Pipe()
	defer text.Close()
	go func() { plain.CloseWithError(names.WriteManifest(a, plain, 0, names.AllLines(a))) }()
	var part bytes.Buffer
	for lines := bufio.NewReader(text); err == nil; {
		var line []byte
		line, err = lines.ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if part.Write(line); err != nil || part.Len() >= maxPartText || crc32.ChecksumIEEE(line)%LinesPerPart == 0 {
			p, item := key.SealPart(part.Bytes())
			if err := cmp.Or(os.WriteFile(filepath.Join(dir, p.ID.String()), item, 0o600), ctx.Err()); err != nil {
				return nil, err
			}
			parts = append(parts, p)
			part.Reset()
		}
	}
	return parts, nil
}

// Upload gives copies to the items that lack them. If it succeeds, each has at least
// one that was just written or read. It signs only for items that are listed already.
func (st *Storing) Upload(ctx context.Context) error {
	how, made := st.How, map[mesh.ItemID]bool{}
	how.MaxBytes, how.Made = 0, func(c transfer.Copy) { made[c.Item] = true }
	c := newCopier(st.Archive, how)
	if err := c.refresh(ctx); err != nil {
		return err
	}
	c.files, c.holdBack = map[mesh.ItemID][]string{}, true
	ids := slices.Concat(st.Parts, []mesh.ItemID{st.Head})
	tasks := make([]task, len(ids))
	var planners errgroup.Group
	planners.SetLimit(transfer.LargeAtOnce)
	for i, id := range ids {
		path := filepath.Join(st.Dir, id.String())
		c.files[id] = []string{path}
		planners.Go(func() (err error) { tasks[i], err = st.plan(ctx, c, id, path); return err })
	}
	if err := planners.Wait(); err != nil {
		return err
	}
	tasks = slices.DeleteFunc(tasks, func(t task) bool { return t.step.Add == 0 })
	if err := noteUploading(st.Archive, tasks); err != nil {
		return err
	}
	if err := cmp.Or(c.runAll(ctx, tasks, nil), ctx.Err()); err != nil {
		return err
	}
	for _, t := range tasks {
		if noneGood := len(t.aim.lost) == len(t.item.Holders); noneGood && !made[t.item.ID] {
			return errors.New(c.report.Failed.First[0].Why)
		}
	}
	for _, r := range c.done {
		if _, err := st.Archive.Listed(r.item.ID); err != nil {
			for _, p := range r.added {
				r.item.Holders = append(r.item.Holders, catalog.Holder{Provider: p})
			}
			st.fresh = append(st.fresh, r.item)
		}
	}
	st.uploaded = len(made) > 0
	return c.sign()
}

// plan returns the task for the item in a file. Being listed proves nothing, so
// the item is read, and if no holder has it, all its copies are made anew.
func (st *Storing) plan(ctx context.Context, c *copier, id mesh.ItemID, path string) (task, error) {
	r := c.reader
	info, errStat := os.Stat(path)
	it, _, errItem := r.Version.Item(id)
	if err := cmp.Or(errStat, errItem); err != nil {
		return task{}, err
	}
	it.ID, it.Size = id, uint64(info.Size())
	patience, err := lastPatience(st.Archive)
	want := aim{policy: health.Policy{Copies: st.Copies, Patience: patience}}
	if _, unread := r.Whole(ctx, id); unread != nil {
		want.lost = archive.HolderIDs(it)
	}
	return c.newTask(want, it), err
}

// List signs the change that lists the new items, and drops those that they replace.
func (st *Storing) List() error {
	a, s := st.Archive, st.Stored
	if err := a.Begin(); err != nil {
		return err
	}
	if sealed.KeyOf(a.Secret) != st.Key {
		return errors.New("the archive's key was rotated meanwhile")
	}
	keep, drop, err := st.replaced()
	if err != nil {
		return err
	}
	// The new head is noted first, so that the folder never seems to lack its own names.
	s.Merged[st.Head] = st.Parts
	if err := names.SaveStored(a, s); err != nil {
		return err
	}
	if len(st.fresh)+len(drop) > 0 {
		if err := a.Commit(catalog.Draft{Items: catalog.Sorted(st.fresh...), Drop: drop}); err != nil {
			return fmt.Errorf("listing the manifest: %w", err)
		}
	}
	s.Merged = keep
	if err := names.SaveStored(a, s); err != nil {
		return err
	}
	return freeOrphans(a)
}

// replaced returns the manifests that stay, and the items of the others. An older
// one stays if the new one got too few copies, and it has more. All stay while any is
// unread, since that may share their parts.
func (st *Storing) replaced() (keep map[mesh.ItemID][]mesh.ItemID, drop []mesh.ItemID, err error) {
	a, fresh := st.Archive, map[mesh.ItemID]int{}
	for _, it := range st.fresh {
		fresh[it.ID] = len(it.Holders)
	}
	fewest := max(fresh[st.Head], names.Holders(a, st.Head))
	for _, id := range st.Parts {
		fewest = min(fewest, max(fresh[id], names.Holders(a, id)))
	}
	keep, goes := map[mesh.ItemID][]mesh.ItemID{st.Head: st.Parts}, map[mesh.ItemID]bool{}
	for head, parts := range st.Stored.Merged {
		if len(st.Found.Unread) > 0 || min(names.Holders(a, head), st.Copies) > fewest {
			keep[head] = parts
		}
		goes[head] = true
		for _, id := range parts {
			goes[id] = true
		}
	}
	for _, note := range st.Found.Notes {
		goes[note.ID] = len(keep) == 1 && len(st.Found.Unread) == 0
	}
	for head, parts := range keep {
		goes[head] = false
		for _, id := range parts {
			goes[id] = false
		}
	}
	// A sealed item may have been imported as a file, from a provider's disk.
	err = names.FilesOf(a, func(id mesh.ItemID) bool { return goes[id] }, func(f names.File) error { goes[f.ID] = false; return nil })
	for id := range goes {
		if _, unlisted := a.Listed(id); goes[id] && unlisted == nil {
			drop = append(drop, id)
		}
	}
	return keep, drop, err
}
