package record

import (
	"bytes"
	"compress/flate"
	"encoding/gob"
	"errors"
)

// Abstract packs an opened table or input set. That leaves out the file's keys,
// signatures, hashes and evidence, which are most of it.
func Abstract(opened any) ([]byte, error) {
	var packed bytes.Buffer
	w, err := flate.NewWriter(&packed, flate.DefaultCompression)
	if err == nil {
		err = errors.Join(gob.NewEncoder(w).Encode(opened), w.Close())
	}
	return packed.Bytes(), err
}

// Restore unpacks an abstract.
func Restore(abstract []byte, opened any) error {
	return gob.NewDecoder(flate.NewReader(bytes.NewReader(abstract))).Decode(opened)
}
