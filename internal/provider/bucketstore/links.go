package bucketstore

import (
	"context"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// Copies reports whether hashing copies objects into the store, where it would otherwise link them.
func (b *Bucket) Copies() bool { return b.copy }

func (b *Bucket) Link(ctx context.Context, id mesh.ItemID, o storage.Original) error {
	if b.copy {
		return b.Copy(ctx, id, o)
	}
	earlier, err := b.readLink(ctx, id, takeOnTrust)
	if earlier == o.Name {
		return nil
	} else if err == nil {
		err = b.noteOriginal(ctx, id, earlier, maxDocument)
	}
	if fault.IgnoreMissing(err) != nil {
		return err
	}
	return b.writeText(ctx, b.linkKey(id), o.Name)
}

func (b *Bucket) writeText(ctx context.Context, key, text string) error {
	return b.write(ctx, key, strings.NewReader(text), int64(len(text)))
}

// Copy stores an original as the store's own object for an item, if it hashes to that.
// A copy on the server's side would be cheaper, but could not be verified,
// and servers disagree on the ETags that guard it.
func (b *Bucket) Copy(ctx context.Context, id mesh.ItemID, o storage.Original) error {
	data, err := b.Read(ctx, o)
	if err != nil {
		return err
	}
	defer data.Close()
	return storage.PutIdentified(ctx, b, id, o.Size, data)
}

// OwnCopy returns the object at an item's own path, which is served in preference to a link.
func (b *Bucket) OwnCopy(ctx context.Context, id mesh.ItemID) (storage.Original, error) {
	listed, err := b.list(ctx, b.prefix+content.ItemPath(id))
	return listed.original(), err
}

func (b *Bucket) Unlink(ctx context.Context, id mesh.ItemID) error {
	key := b.linkKey(id)
	if b.copy {
		key = b.prefix + content.ItemPath(id)
	}
	if _, err := b.list(ctx, key); err != nil {
		return fault.IgnoreMissing(err)
	}
	return b.s3.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{})
}

// originalsKey names the object that has the storage.Names of an item's originals. It may lack the linked one.
func (b *Bucket) originalsKey(id mesh.ItemID) string { return b.linkKey(id) + ".others" }

func (b *Bucket) originals(ctx context.Context, id mesh.ItemID) (storage.Names, error) {
	listed, err := b.list(ctx, b.originalsKey(id))
	if err != nil {
		return nil, fault.IgnoreMissing(err)
	}
	text, err := b.getSmall(ctx, listed, maxDocument)
	return storage.ParseNames(string(text)), err
}

// noteOriginal adds to an item's originals, if it has fewer than limit.
func (b *Bucket) noteOriginal(ctx context.Context, id mesh.ItemID, name string, limit int) error {
	b.noting.Lock()
	defer b.noting.Unlock()
	names, err := b.originals(ctx, id)
	if err != nil || len(names) >= limit || slices.Contains(names, name) {
		return err
	}
	return b.writeText(ctx, b.originalsKey(id), names.With(name).String())
}

func (b *Bucket) AddSpare(ctx context.Context, id mesh.ItemID, o storage.Original) error {
	if b.copy {
		return nil
	}
	return b.noteOriginal(ctx, id, o.Name, storage.MaxSpares)
}

// Spares returns none for an item that has no link, or an object of the store's own, which no link can replace.
func (b *Bucket) Spares(ctx context.Context, id mesh.ItemID) (spares []storage.Original, err error) {
	names, err := b.originals(ctx, id)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	if _, err := b.OwnCopy(ctx, id); !fault.IsMissing(err) {
		return nil, err
	}
	linked, err := b.readLink(ctx, id, b.list)
	if err != nil {
		return nil, fault.IgnoreMissing(err)
	}
	for _, name := range names {
		if spare, err := b.list(ctx, name); err == nil && name != linked {
			spares = append(spares, spare.original())
		} else if fault.IgnoreMissing(err) != nil {
			return nil, err
		}
	}
	return spares, nil
}
