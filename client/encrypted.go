package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/encrypted"
	"github.com/auditmesh/auditmesh/internal/format/job"
)

// EncryptedItem names the item of a file that was imported as private, and has its key.
type EncryptedItem = encrypted.Ref

// ErrPrivate means that a job names an encrypted item. Its runner and every auditor that runs it again would need the key.
var ErrPrivate = errors.New("it was imported as private, and jobs cannot read encrypted files; get it, and run the module on your own machine")

// EncryptedName returns the name of a file with so many plain bytes in an encrypted item. No item has its ID, so that
// a program which passes that to Get fails, and does not take the encrypted bytes for the file's.
func EncryptedName(n Name, item EncryptedItem) Name {
	n.ID, n.Encrypted = item.Alias(), &item
	return n
}

// CheckForJobs returns ErrPrivate if the file is encrypted.
func (n Name) CheckForJobs() error {
	if n.Encrypted != nil {
		return fmt.Errorf("%q: %w", n.Path, ErrPrivate)
	}
	return nil
}

// DecryptedFile reads the plain bytes of a file whose Name has an encrypted item. It is safe for concurrent use.
type DecryptedFile struct {
	file *encrypted.File
	size uint64

	mu   sync.Mutex
	last Transfer
}

// Decrypt opens a file whose Name has an encrypted item. Its reads are routed and verified as those of Open are.
func (c *Client) Decrypt(ctx context.Context, n Name) (*DecryptedFile, error) {
	if n.Encrypted == nil {
		return nil, errors.New("the file is not encrypted")
	}
	item, err := c.Open(ctx, n.Encrypted.Item)
	if err != nil {
		return nil, err
	}
	f := &DecryptedFile{size: n.Size}
	f.file, err = encrypted.Open(*n.Encrypted, n.Size, func(ctx context.Context, offset, length uint64, w io.Writer) error {
		transfer, err := item.GetRange(ctx, offset, length, w)
		if transfer != nil {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.last = *transfer
		}
		return err
	})
	return f, err
}

// GetRange is Client.GetRange for the plain bytes. The Transfer is that of the file's last read of its item, with the plain size.
func (f *DecryptedFile) GetRange(ctx context.Context, offset, length uint64, w io.Writer) (*Transfer, error) {
	err := f.file.WriteRange(ctx, offset, length, w)
	f.mu.Lock()
	defer f.mu.Unlock()
	transfer := f.last
	transfer.Size = f.size
	return &transfer, err
}

// checkNotPrivate fails if a job's input or one of its mounted items is encrypted. It reads the start of an item only if its size is that of one.
func (c *Client) checkNotPrivate(ctx context.Context, j Job, input *Item) error {
	for _, f := range append([]job.File{{Item: input.ID, Size: input.Size}}, j.Files.Manifest(job.Part{}, "").Items()...) {
		if f.Item == (ItemID{}) || !encrypted.MayBeItem(f.Size) {
			continue
		}
		var start bytes.Buffer
		if _, err := c.GetRange(ctx, f.Item, 0, uint64(len(encrypted.Mark)), &start); err != nil {
			return err
		} else if encrypted.IsItem(start.Bytes()) {
			return fmt.Errorf("%w: item %s: %w", ErrJobRefused, f.Item, ErrPrivate)
		}
	}
	return nil
}
