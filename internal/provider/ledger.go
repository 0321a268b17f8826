package provider

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A progress file is ledgerTag and then records of one size: the key of an
// original, its ID, and a CRC-32 of both. It only saves time, so a record that
// is damaged, or a file of another format, counts as nothing.
const (
	ledgerTag  = "auditmesh progress 2\n"
	recordSize = len(ledgerKey{}) + len(mesh.ItemID{}) + crc32.Size
)

// A ledgerKey stands for an original's name, size and stamp.
type ledgerKey [16]byte

func (o original) key() ledgerKey {
	sum := mesh.Sum("hashed original", fmt.Appendf(nil, "%q %d %q", o.name, o.size, o.stamp))
	return ledgerKey(sum[:])
}

// ledger remembers the IDs of originals, in about 100 bytes of memory each.
type ledger struct {
	known map[ledgerKey]mesh.ItemID // from earlier runs

	mu   sync.Mutex
	file *os.File
}

// openLedger reads a progress file, and writes it anew without what is damaged.
func openLedger(path string) (*ledger, error) {
	l := &ledger{known: map[ledgerKey]mesh.ItemID{}}
	old, err := os.Open(path)
	if err == nil {
		l.load(bufio.NewReader(old))
		err = old.Close()
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = durable.Replace(path, 0o600, l.save)
	}
	if err == nil {
		l.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("progress file: %w", err)
	}
	return l, nil
}

func (l *ledger) load(in io.Reader) {
	record := make([]byte, recordSize)
	if _, err := io.ReadFull(in, record[:len(ledgerTag)]); err != nil || !bytes.HasPrefix(record, []byte(ledgerTag)) {
		return
	}
	for {
		if _, err := io.ReadFull(in, record); err != nil {
			return
		}
		key, id := ledgerKey(record), mesh.ItemID(record[len(ledgerKey{}):])
		if bytes.Equal(record, encodeRecord(key, id)) {
			l.known[key] = id
		}
	}
}

func (l *ledger) save(file *os.File) error {
	out := bufio.NewWriter(file)
	_, _ = out.WriteString(ledgerTag) // Flush reports any error
	for key, id := range l.known {
		_, _ = out.Write(encodeRecord(key, id))
	}
	return out.Flush()
}

func encodeRecord(key ledgerKey, id mesh.ItemID) []byte {
	record := append(key[:], id[:]...)
	return binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
}

// find returns the ID of an original that has not changed since an earlier run added it.
func (l *ledger) find(o original) (mesh.ItemID, bool) {
	id, found := l.known[o.key()]
	return id, found
}

func (l *ledger) add(o original, id mesh.ItemID) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, err := l.file.Write(encodeRecord(o.key(), id)); err != nil {
		return fmt.Errorf("saving progress: %w", err)
	}
	return nil
}

func (l *ledger) close() error { return errors.Join(l.file.Sync(), l.file.Close()) }
