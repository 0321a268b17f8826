package names

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A maker is what a snapshot says of the key that made it. A stolen key can say anything here, so Authors checks it.
type maker struct {
	key  keys.SignKey
	name string
	// after is the newest change when the snapshot was made. A later one has its record.
	after uint64
}

func makerIn(a *archive.Archive) maker {
	if a.Secret == nil {
		return maker{}
	}
	key := a.Secret.Public().Sign
	return maker{key, keyName(a.Version.Charter(), key), a.Version.Ref().Seq}
}

func keyName(charter *mesh.Charter, key keys.SignKey) string {
	if working, found := charter.WorkingKey(key); found {
		return working.Name
	}
	return "(root)"
}

func (m maker) write(w *wire.Writer) {
	w.Fixed(m.key[:])
	writeText(w, m.name)
	w.Uint(m.after)
}

func readMaker(r *wire.Reader) (m maker) {
	r.Fixed(m.key[:])
	m.name, m.after = readText(r), r.Uint()
	return m
}

// An Author is the key behind a snapshot. A snapshot of an earlier release has the zero Author.
type Author struct {
	Key  keys.SignKey `json:"key,omitzero"`
	Name string       `json:"key_name,omitempty"`
	// Change is the change with which that key signed the snapshot. If it is 0, only the snapshot itself names the key:
	// it is not signed yet, was brought along from another chain, or does not tell the truth.
	Change uint64 `json:"change,omitempty"`
}

// Authors visits every snapshot, oldest first, with the key that signed it.
func Authors(a *archive.Archive, visit func(Snapshot, Author) error) error {
	return with(a, func(s *state) error {
		finder := signerFinder{store: a.Store, wrote: map[partName]uint64{}}
		first := s.firstOfChain()
		for i, snapshot := range s.current.snapshots {
			author := Author{Key: snapshot.maker.key, Name: snapshot.maker.name}
			var err error
			if snapshot.maker != (maker{}) && first <= i && i < len(s.signed().snapshots) {
				author, err = finder.find(snapshot, author)
			}
			if err == nil && snapshot.Number > 0 {
				err = visit(snapshot, author)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// firstOfChain returns the index of the first snapshot that was made for the present chain of changes.
func (s *state) firstOfChain() int {
	for i, snapshot := range slices.Backward(s.current.snapshots) {
		if snapshot.Command == startAgain {
			return i
		}
	}
	return 0
}

// A signerFinder reads the changes after each snapshot's making, and none twice.
type signerFinder struct {
	store *catalog.Store
	read  uint64              // the last change that was read
	wrote map[partName]uint64 // the first change that was seen to write each snapshot
}

// find returns the signer of a snapshot, or claimed if no change after its making has it.
func (f *signerFinder) find(s Snapshot, claimed Author) (Author, error) {
	name, last := partName(s.ID[:]), f.read
	for seq := max(f.read, s.maker.after) + 1; f.wrote[name] == 0 && seq-1 < f.store.Head().Seq; seq++ {
		w, err := readWritten(f.store, seq)
		if err != nil {
			return claimed, err
		}
		for written := range w.snapshots {
			f.wrote[written] = cmp.Or(f.wrote[written], seq)
		}
		last = seq
	}
	seq := f.wrote[name]
	if seq == 0 {
		return claimed, nil
	}
	f.read = last
	header, errHeader := f.store.Header(seq)
	charter, _, err := f.store.Charter(max(seq-1, 1))
	if err := cmp.Or(errHeader, err); err != nil {
		return claimed, err
	}
	return Author{Key: header.Signer, Name: keyName(charter, header.Signer), Change: seq}, nil
}
