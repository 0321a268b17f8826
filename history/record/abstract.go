package record

import (
	"bytes"
	"compress/flate"
	"encoding/gob"
	"errors"

	"github.com/auditmesh/auditmesh/history/format"
)

// Abstracts packs what the rules use of an epoch's files. To keep it small
// whatever the batches hold, the input set has each provider's reading, and the
// single results of only two seats in 32.
func Abstracts(g *format.Genesis, head *format.Head, table, last *format.Table, inputs *format.Inputs, lying []int) (ofTable, ofInputs []byte, err error) {
	g.Read(head, table, last, inputs, lying)
	for _, b := range inputs.Batches {
		if b.Seat%32 >= 2 {
			b.Encoded, b.Later = nil, nil
		}
	}
	if ofTable, err = pack(table); err == nil {
		ofInputs, err = pack(inputs)
	}
	return ofTable, ofInputs, err
}

func pack(opened any) ([]byte, error) {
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
