package client

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/encrypted"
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
