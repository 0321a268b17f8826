package archive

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

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// sealingDir holds the sealed items while they are uploaded.
	sealingDir  = ".sealing"
	maxPartText = 32 << 20
)

// linesPerPart is the mean length of a part. A line's own checksum says whether a
// part ends with it, so an edit changes only the part that it is in.
var linesPerPart uint32 = 1 << 14

// StoreNames keeps the manifest in the mesh, sealed, and reports whether there was
// anything new to store. It gets so many copies, or as many as the manifest before
// it had. One change lists all its items and drops the manifest before it, so the
// catalog always has a whole one.
//
// If the mesh has names that cannot be read, it stores the others beside them, and fails.
func (a *Archive) StoreNames(ctx context.Context, copies int, how Copying) (changed bool, err error) {
	if _, err := os.Stat(a.Path(ManifestFile)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	lock, err := a.lockManifest()
	if err != nil {
		return false, err
	}
	defer lock.Close()
	if err := cmp.Or(checkCopies(copies), a.Ready()); err != nil {
		return false, err
	}
	if err := errors.Join(a.dropOrphans(), a.Close()); err != nil {
		return false, err
	}
	st := &storing{archive: a, how: how, dir: a.Path(sealingDir), key: sealed.KeyOf(a.secret)}
	if st.found, st.stored, err = a.mergeNames(ctx, how.Fetcher); err != nil {
		return false, err
	}
	st.copies = max(copies, a.copiesOfNames(st.found, st.stored))
	defer os.RemoveAll(st.dir)
	if err := st.seal(ctx); err != nil {
		return false, err
	}
	if err := st.upload(ctx); err != nil {
		return false, err
	}
	if err := errors.Join(st.list(), a.Close()); err != nil {
		return false, err
	}
	if len(st.found.notes) > 0 && len(st.stored.Merged) > 1 && len(st.found.unread) == 0 {
		return st.uploaded, fmt.Errorf("a retired key still reads the older names, which stay until the new ones have as many copies, %d", st.copies)
	}
	return st.uploaded, unreadError(st.found.unread...)
}

// NamesKept says what became of the manifest in the mesh after an edit.
type NamesKept struct {
	// NamesStored reports that a new manifest is in the mesh, and NamesFailed why one is not.
	NamesStored bool   `json:"names_stored,omitempty"`
	NamesFailed string `json:"names_failed,omitempty"`
}

// KeepsNames reports whether the mesh has a manifest of this archive, which each
// later edit should then bring up to date.
func (a *Archive) KeepsNames() (bool, error) {
	found, s, err := a.findNames()
	if err != nil {
		return false, err
	}
	return a.copiesOfNames(found, s) > 0, nil
}

// UpdateNames is StoreNames after an edit, with as many copies as before. It passes
// over providers that hold nothing, since they may have been emptied in order to leave.
// The edit's change waits for it, so it has little patience, and leaves the rest to place.
func (a *Archive) UpdateNames(ctx context.Context, how Copying) (changed bool, err error) {
	limit := updatePatience
	if info, err := os.Stat(a.Path(ManifestFile)); err == nil {
		limit += time.Duration(info.Size()/updateRate) * time.Second
	}
	ctx, cancel := context.WithTimeoutCause(ctx, limit, errUpdateSlow)
	defer cancel()
	how.Stall = cmp.Or(how.Stall, updateStall)
	admits := how.Targets
	how.Targets = func(p mesh.ProviderID) bool {
		held, err := a.Version.Holdings(p, catalog.Eventually)
		return err == nil && held.Placements > 0 && (admits == nil || admits(p))
	}
	if changed, err = a.StoreNames(ctx, 1, how); err != nil && errors.Is(context.Cause(ctx), errUpdateSlow) {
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

// copiesOfNames returns the most holders that a head of this archive has.
func (a *Archive) copiesOfNames(found *sealedItems, s *stored) (copies int) {
	for _, head := range found.heads {
		if !slices.Contains(s.Foreign, head.ID) {
			copies = max(copies, a.holders(head.ID))
		}
	}
	return copies
}

// holders counts an item's holders. One that is not listed has none.
func (a *Archive) holders(id mesh.ItemID) int {
	it, _ := a.listed(id)
	return len(it.Holders)
}

// mendNames stores the names again if one of their items has no readable copy left
// by a verdict. Repair has no other source for those bytes.
func (a *Archive) mendNames(ctx context.Context, h *Health, policy Policy, how Copying) error {
	s, err := a.readStored()
	if err != nil || how.DryRun {
		return err
	}
	lost := func(id mesh.ItemID) bool {
		it, _ := a.listed(id)
		need := h.assess(it, policy)
		return len(it.Holders) > 0 && need.Missing > 0 && need.Readable == 0
	}
	if !slices.ContainsFunc(slices.AppendSeq(slices.Collect(maps.Keys(s.Merged)), maps.Keys(s.parts())), lost) {
		return nil
	}
	// An import may hold the manifest for days, and stores the names when it ends.
	defer func(wait func() bool) { a.Wait = wait }(a.Wait)
	a.Wait = func() bool { return false }
	_, err = a.StoreNames(ctx, 1, how)
	return err
}

// storing is one run of StoreNames.
type storing struct {
	archive *Archive
	how     Copying
	copies  int
	dir     string
	key     sealed.Key
	found   *sealedItems
	stored  *stored

	head     mesh.ItemID
	parts    []mesh.ItemID
	fresh    []catalog.Item // uploaded, and not yet in the catalog
	uploaded bool
}

// seal writes the manifest's items to the folder. A head that lists the same parts
// is used again, if it can be read.
func (st *storing) seal(ctx context.Context) error {
	parts, errParts := st.archive.sealParts(ctx, st.key, st.dir)
	r, errReader := st.archive.newReader(st.how.Fetcher, nil)
	if err := cmp.Or(errParts, errReader); err != nil {
		return err
	}
	for _, p := range parts {
		st.parts = append(st.parts, p.ID)
	}
	var head []byte
	for _, id := range st.found.merged {
		if slices.Equal(st.parts, st.stored.Merged[id]) {
			if old, err := r.whole(ctx, id); err == nil {
				head = old
				break
			}
		}
	}
	if head == nil {
		head = st.key.SealHead(parts)
	}
	st.head = content.ID(head)
	return os.WriteFile(filepath.Join(st.dir, st.head.String()), head, 0o600)
}

// sealParts writes the manifest's parts to a new folder, each named by its ID.
func (a *Archive) sealParts(ctx context.Context, key sealed.Key, dir string) (parts []sealed.Part, err error) {
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return nil, err
	}
	// Going through the entries keeps a damaged manifest from replacing a sound one.
	text, plain := io.Pipe()
	defer text.Close()
	go func() { plain.CloseWithError(a.writeManifest(plain, 0, a.lines)) }()
	var part bytes.Buffer
	for lines := bufio.NewReader(text); err == nil; {
		var line []byte
		line, err = lines.ReadBytes('\n')
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if part.Write(line); err != nil || part.Len() >= maxPartText || crc32.ChecksumIEEE(line)%linesPerPart == 0 {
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

// upload gives copies to the items that lack them. If it succeeds, each has at least
// one that was just written or read. It signs only for items that are listed already.
func (st *storing) upload(ctx context.Context) error {
	how, made := st.how, map[mesh.ItemID]bool{}
	how.MaxBytes, how.Made = 0, func(c Copy) { made[c.Item] = true }
	c := st.archive.newCopier(how)
	if err := c.refresh(); err != nil {
		return err
	}
	c.files, c.holdBack = map[mesh.ItemID][]string{}, true
	ids := slices.Concat(st.parts, []mesh.ItemID{st.head})
	tasks := make([]task, len(ids))
	var planners errgroup.Group
	planners.SetLimit(largeAtOnce)
	for i, id := range ids {
		path := filepath.Join(st.dir, id.String())
		c.files[id] = []string{path}
		planners.Go(func() (err error) { tasks[i], err = st.plan(ctx, c.reader, id, path); return err })
	}
	if err := planners.Wait(); err != nil {
		return err
	}
	tasks = slices.DeleteFunc(tasks, func(t task) bool { return t.need <= 0 })
	if err := st.archive.noteUploading(tasks); err != nil {
		return err
	}
	if err := cmp.Or(c.runAll(ctx, tasks, nil), ctx.Err()); err != nil {
		return err
	}
	for _, t := range tasks {
		if noneGood := len(t.replace) == len(t.item.Holders); noneGood && !made[t.item.ID] {
			return errors.New(c.report.Failed.First[0].Why)
		}
	}
	for _, r := range c.done {
		if _, err := st.archive.listed(r.item.ID); err != nil {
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
func (st *storing) plan(ctx context.Context, r *reader, id mesh.ItemID, path string) (task, error) {
	info, errStat := os.Stat(path)
	it, _, errItem := r.version.Item(id)
	if err := cmp.Or(errStat, errItem); err != nil {
		return task{}, err
	}
	it.ID, it.Size = id, uint64(info.Size())
	if _, err := r.whole(ctx, id); err == nil {
		return task{item: it, need: st.copies - len(it.Holders)}, nil
	}
	t := task{item: it, need: max(st.copies, len(it.Holders)), replace: holderIDs(it)}
	for _, p := range t.replace {
		if r.version.Providers()[p].Kind == catalog.Daemon {
			t.rewrite = append(t.rewrite, p)
		}
	}
	return t, nil
}

// list signs the change that lists the new items, and drops those that they replace.
func (st *storing) list() error {
	a, s := st.archive, st.stored
	if err := a.begin(); err != nil {
		return err
	}
	if sealed.KeyOf(a.secret) != st.key {
		return errors.New("the archive's key was rotated meanwhile")
	}
	keep, drop, err := st.replaced()
	if err != nil {
		return err
	}
	// The new head is noted first, so that the folder never seems to lack its own names.
	s.Merged[st.head] = st.parts
	if err := a.saveStored(s); err != nil {
		return err
	}
	if len(st.fresh)+len(drop) > 0 {
		if err := a.commit(catalog.Draft{Items: catalog.Sorted(st.fresh...), Drop: drop}); err != nil {
			return fmt.Errorf("listing the manifest: %w", err)
		}
	}
	s.Merged = keep
	if err := a.saveStored(s); err != nil {
		return err
	}
	return a.freeOrphans()
}

// replaced returns the manifests that stay, and the items of the others. An older
// one stays if it has more copies than the new one got. All stay while any is
// unread, since that may share their parts.
func (st *storing) replaced() (keep map[mesh.ItemID][]mesh.ItemID, drop []mesh.ItemID, err error) {
	a, fresh := st.archive, map[mesh.ItemID]int{}
	for _, it := range st.fresh {
		fresh[it.ID] = len(it.Holders)
	}
	fewest := max(fresh[st.head], a.holders(st.head))
	for _, id := range st.parts {
		fewest = min(fewest, max(fresh[id], a.holders(id)))
	}
	keep, goes := map[mesh.ItemID][]mesh.ItemID{st.head: st.parts}, map[mesh.ItemID]bool{}
	for head, parts := range st.stored.Merged {
		if len(st.found.unread) > 0 || a.holders(head) > fewest {
			keep[head] = parts
		}
		goes[head] = true
		for _, id := range parts {
			goes[id] = true
		}
	}
	for _, note := range st.found.notes {
		goes[note.ID] = len(keep) == 1 && len(st.found.unread) == 0
	}
	for head, parts := range keep {
		goes[head] = false
		for _, id := range parts {
			goes[id] = false
		}
	}
	// A sealed item may have been imported as a file, from a provider's disk.
	err = a.filesOf(func(id mesh.ItemID) bool { return goes[id] }, func(f File) error { goes[f.ID] = false; return nil })
	for id := range goes {
		if _, unlisted := a.listed(id); goes[id] && unlisted == nil {
			drop = append(drop, id)
		}
	}
	return keep, drop, err
}
