// Package certificates stores the certificates of verdicts that an auditor knows of and does not hold.
//
// Each has a file of its own, so damage to one, or to the auditor's log, costs no other.
package certificates

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Store is a folder of certificates. It need not exist yet.
type Store struct{ Dir string }

// Add returns once the certificates are on disk.
func (s Store) Add(certificates ...*verdict.Certificate) error {
	for _, c := range certificates {
		var w wire.Writer
		c.Write(&w)
		if err := durable.WriteFile(filepath.Join(s.Dir, fileName(c.Epoch, w.Buf)), w.Buf); err != nil {
			return err
		}
	}
	return nil
}

func fileName(e mesh.Epoch, encoded []byte) string {
	return fmt.Sprintf("%d-%s", e, mesh.Sum("1/stored-certificate", encoded))
}

// After returns the certificates of the epochs after final. It leaves out damaged ones, and writes nothing.
func (s Store) After(final mesh.Epoch) (certificates []*verdict.Certificate, err error) {
	entries, err := os.ReadDir(s.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		data, unread := os.ReadFile(filepath.Join(s.Dir, entry.Name()))
		err = errors.Join(err, unread)
		r := wire.NewReader("certificate", data)
		if c := verdict.ReadCertificate(r); r.Close() == nil && c.Epoch > final && entry.Name() == fileName(c.Epoch, data) {
			certificates = append(certificates, &c)
		}
	}
	return certificates, err
}

// DropUpTo deletes the certificates up to an epoch whose verdict is published. A failure costs only space.
func (s Store) DropUpTo(final mesh.Epoch) {
	entries, _ := os.ReadDir(s.Dir)
	for _, entry := range entries {
		var e mesh.Epoch
		if _, err := fmt.Sscanf(entry.Name(), "%d-", &e); err == nil && e <= final {
			_ = os.Remove(filepath.Join(s.Dir, entry.Name()))
		}
	}
}
