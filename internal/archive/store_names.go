package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

const (
	storedFile = "manifest-stored.json"
	// sealingDir holds the sealed items while they are uploaded.
	sealingDir  = ".sealing"
	maxPartText = 32 << 20
)

// linesPerPart is the mean length of a part. A line's own checksum says whether a
// part ends with it, so an edit changes only the part that it is in.
var linesPerPart uint32 = 1 << 14

// stored is what the folder knows of the manifests in the mesh. Losing it costs
// only a download: a manifest that it does not list is merged before it is replaced.
type stored struct {
	// Merged has the parts of each head whose names the local manifest took in. It
	// holds only while that has the stamp Local, and so is not some older copy.
	Merged map[mesh.ItemID][]mesh.ItemID `json:"merged"`
	Local  string                        `json:"local"`
	// Head was sealed under Key, from the local manifest with this Stamp.
	Head  mesh.ItemID  `json:"head"`
	Key   keys.SignKey `json:"key"`
	Stamp string       `json:"stamp"`
}

func (a *Archive) loadStored() *stored {
	s := new(stored)
	local, _ := a.manifestStamp() // empty if there is none
	if data, err := os.ReadFile(a.Path(storedFile)); err != nil || json.Unmarshal(data, s) != nil || s.Merged == nil || s.Local != local {
		return &stored{Merged: map[mesh.ItemID][]mesh.ItemID{}}
	}
	return s
}

func (a *Archive) saveStored(s *stored) error {
	s.Local, _ = a.manifestStamp()
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return durable.WriteFile(a.Path(storedFile), data)
}

// StoreNames keeps the manifest in the mesh, sealed, with so many copies, and
// reports whether there was anything new to store. One change lists all its items
// and drops the manifest before it, so the catalog always has a whole one.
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
	s, secret := a.loadStored(), a.secret
	current := s.Key == secret.Public().Sign && a.lists(append([]mesh.ItemID{s.Head}, s.Merged[s.Head]...))
	if now, err := a.manifestStamp(); err != nil || current && now == s.Stamp {
		return false, err
	}
	found, err := a.mergeNames(ctx, how.Fetcher, s)
	if err != nil {
		return false, err
	}
	dir := a.Path(sealingDir)
	defer os.RemoveAll(dir)
	key := sealed.KeyOf(secret)
	parts, err := a.sealParts(ctx, key, dir)
	if err == nil {
		s.Stamp, err = a.manifestStamp()
	}
	if err != nil {
		return false, err
	}
	var ids []mesh.ItemID
	for _, p := range parts {
		ids = append(ids, p.ID)
	}
	if current && slices.Equal(ids, s.Merged[s.Head]) {
		return false, a.saveStored(s)
	}
	head := key.SealHead(parts)
	s.Head, s.Key = content.ID(head), secret.Public().Sign
	if err := os.WriteFile(filepath.Join(dir, s.Head.String()), head, 0o600); err != nil {
		return false, err
	}
	items, err := a.uploadSealed(ctx, dir, copies, how)
	if err == nil {
		err = a.listNames(items, s, ids, found, copies)
	}
	if err != nil {
		return false, err
	}
	return true, errors.Join(a.saveStored(s), a.Close())
}

func (a *Archive) manifestStamp() (string, error) {
	info, err := os.Stat(a.Path(ManifestFile))
	if err != nil {
		return "", err
	}
	return stamp.Of(info), nil
}

func (a *Archive) lists(ids []mesh.ItemID) bool {
	return !slices.ContainsFunc(ids, func(id mesh.ItemID) bool { it, _ := a.listed(id); return len(it.Holders) == 0 })
}

// sealParts writes the manifest's parts to a new folder, each named by its ID.
func (a *Archive) sealParts(ctx context.Context, key sealed.Key, dir string) (parts []sealed.Part, err error) {
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return nil, err
	}
	// Going through the entries keeps a damaged manifest from replacing a sound one.
	text, plain := io.Pipe()
	defer text.Close()
	go func() { plain.CloseWithError(writeManifest(plain, a.Entries)) }()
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

// uploadSealed gives copies to the items in dir that lack them, and returns all its
// items with their holders. Each has at least one. It signs nothing.
func (a *Archive) uploadSealed(ctx context.Context, dir string, copies int, how Copying) (map[mesh.ItemID]catalog.Item, error) {
	how.MaxBytes, how.Made = 0, nil
	c, err := a.newCopier(how)
	if err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	c.files, c.holdBack = map[mesh.ItemID][]string{}, true
	items, tasks := map[mesh.ItemID]catalog.Item{}, []task{}
	for _, file := range files {
		id, notID := mesh.ParseItemID(file.Name())
		info, err := file.Info()
		it, _, unread := a.Version.Item(id)
		if err := errors.Join(notID, err, unread); err != nil {
			return nil, err
		}
		it.ID, it.Size = id, uint64(info.Size())
		if items[id], c.files[id] = it, []string{filepath.Join(dir, file.Name())}; len(it.Holders) < copies {
			tasks = append(tasks, task{item: it, need: copies - len(it.Holders)})
		}
	}
	if err := cmp.Or(c.runAll(ctx, tasks), ctx.Err()); err != nil {
		return nil, err
	}
	for _, r := range c.done {
		for _, p := range r.added {
			r.item.Holders = append(r.item.Holders, catalog.Holder{Provider: p})
		}
		items[r.item.ID] = r.item
	}
	for _, it := range items {
		if len(it.Holders) == 0 {
			return nil, errors.New(c.report.Failed.First[0].Why)
		}
	}
	return items, nil
}

// listNames signs the change that lists the manifest with head s.Head. The older
// ones that it includes are dropped, unless they have more copies than it got.
func (a *Archive) listNames(items map[mesh.ItemID]catalog.Item, s *stored, parts []mesh.ItemID, found *sealedItems, copies int) error {
	if err := a.begin(); err != nil {
		return err
	}
	if a.secret.Public().Sign != s.Key {
		return errors.New("the archive's key was rotated meanwhile")
	}
	fewest := copies
	for _, it := range items {
		fewest = min(fewest, len(it.Holders))
	}
	drop, keep := map[mesh.ItemID]bool{}, map[mesh.ItemID][]mesh.ItemID{s.Head: parts}
	for head, parts := range s.Merged {
		if old, _ := a.listed(head); min(len(old.Holders), copies) > fewest {
			keep[head] = parts
			continue
		}
		for _, id := range append(parts, head) {
			drop[id] = true
		}
	}
	for _, note := range found.notes {
		drop[note.ID] = len(found.unread) == 0
	}
	for _, id := range slices.Concat(slices.Collect(maps.Values(keep))...) {
		drop[id] = false
	}
	maps.DeleteFunc(drop, func(id mesh.ItemID, goes bool) bool { _, err := a.listed(id); return !goes || err != nil })
	// Another command may have moved a part that was listed before.
	maps.DeleteFunc(items, func(id mesh.ItemID, it catalog.Item) bool {
		now, _ := a.listed(id)
		return len(now.Holders) >= len(it.Holders)
	})
	s.Merged = keep
	err := a.commit(catalog.Draft{Items: catalog.Sorted(slices.Collect(maps.Values(items))...), Drop: slices.Collect(maps.Keys(drop))})
	if err != nil {
		return fmt.Errorf("listing the manifest: %w", err)
	}
	return nil
}
