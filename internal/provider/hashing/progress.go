package hashing

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A progress file is progressTag and then records of one size: the key of an
// original, its ID, and a CRC-32 of both. It only saves time, so a record that
// is damaged, or a file of the first release's format, counts as nothing.
const (
	progressTag = "auditmesh progress 2\n"
	recordSize  = len(progressKey{}) + len(mesh.ItemID{}) + crc32.Size
)

// A progressKey stands for an original's name, size and stamp.
type progressKey [16]byte

// keyOf has another purpose than in earlier releases, whose records therefore count as nothing.
// They neither looked for a file's real end nor searched all of it for secret keys.
func keyOf(o storage.Original, searchVersion int) progressKey {
	purpose := "hashed original, read to its end and searched"
	if searchVersion > 0 {
		purpose += fmt.Sprintf(" by version %d", searchVersion)
	}
	return keyFor(o, purpose)
}

// storeKey stands for a store that a run has filled.
func storeKey(store storage.Store) progressKey {
	return keyFor(storage.Original{Stamp: "store at " + store.String()}, "hashed original, no secret key")
}

func keyFor(o storage.Original, purpose string) progressKey {
	sum := mesh.Sum(purpose, fmt.Appendf(nil, "%q %d %q", o.Name, o.Size, o.Stamp))
	return progressKey(sum[:])
}

// progress remembers the IDs of originals, in about 100 bytes of memory each.
type progress struct {
	known map[progressKey]mesh.ItemID // from earlier runs

	mu   sync.Mutex
	file *os.File
}

// openProgress reads a progress file, and writes it anew without what is damaged.
func openProgress(path string) (*progress, error) {
	p := &progress{known: map[progressKey]mesh.ItemID{}}
	old, _, err := durable.OpenRegular(osfile.OpenFile, path)
	if err == nil {
		in := bufio.NewReader(old)
		if start, _ := in.Peek(len(progressTag)); isProgress(start) {
			p.load(in)
		} else {
			err = fmt.Errorf("%s is some other file, and would be overwritten; move it, or name another inventory", path)
		}
		err = errors.Join(err, old.Close())
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = durable.Replace(path, 0o600, p.save)
	}
	if err == nil {
		p.file, err = osfile.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("progress file: %w", err)
	}
	return p, nil
}

// isProgress reports whether a file starts as a progress file does, though perhaps
// damaged. The first release kept a bbolt database.
func isProgress(start []byte) bool {
	const bboltMagic, bboltMagicAt = "\xed\xda\x0c\xed", 16
	wrong := 0
	for i, b := range start {
		if b != progressTag[i] {
			wrong++
		}
	}
	return wrong <= len(start)/8 || bytes.HasPrefix(start[min(bboltMagicAt, len(start)):], []byte(bboltMagic))
}

// claim returns the identity of the store that a run fills. An empty store is not taken for
// a new one if an earlier run filled one there: it is the folder that an unmounted disk leaves.
func (p *progress) claim(ctx context.Context, store storage.Store) (storage.Identity, error) {
	_, filled := p.known[storeKey(store)]
	found, err := storage.Claim(ctx, store, !filled)
	if errors.Is(err, storage.ErrNewStore) {
		return found, fmt.Errorf("%w, and an earlier run filled it: %s", err, storage.AcceptHint)
	} else if err != nil || filled {
		return found, err
	}
	return found, p.append(storeKey(store), mesh.ItemID{})
}

func (p *progress) load(in io.Reader) {
	record := make([]byte, recordSize)
	if _, err := io.ReadFull(in, record[:len(progressTag)]); err != nil || !bytes.HasPrefix(record, []byte(progressTag)) {
		return
	}
	for {
		if _, err := io.ReadFull(in, record); err != nil {
			return
		}
		key, id := progressKey(record), mesh.ItemID(record[len(progressKey{}):])
		if bytes.Equal(record, encodeRecord(key, id)) {
			p.known[key] = id
		}
	}
}

func (p *progress) save(file *os.File) error {
	out := bufio.NewWriter(file)
	_, _ = out.WriteString(progressTag) // Flush reports any error
	for key, id := range p.known {
		_, _ = out.Write(encodeRecord(key, id))
	}
	return out.Flush()
}

func encodeRecord(key progressKey, id mesh.ItemID) []byte {
	record := append(key[:], id[:]...)
	return binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
}

// find returns the ID of an original that has not changed since an earlier run added it, and the intake.Version that searched it.
func (p *progress) find(o storage.Original) (id mesh.ItemID, searchVersion int, found bool) {
	for searchVersion = intake.Version; searchVersion >= 0; searchVersion-- {
		if id, found := p.known[keyOf(o, searchVersion)]; found {
			return id, searchVersion, true
		}
	}
	return id, 0, false
}

func (p *progress) add(o storage.Original, id mesh.ItemID) error {
	return p.append(keyOf(o, intake.Version), id)
}

func (p *progress) append(key progressKey, id mesh.ItemID) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, err := p.file.Write(encodeRecord(key, id)); err != nil {
		return fmt.Errorf("saving progress: %w", err)
	}
	return nil
}

func (p *progress) close() error { return errors.Join(p.file.Sync(), p.file.Close()) }
