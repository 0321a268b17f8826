package format

import (
	"encoding/binary"
	"errors"
)

// Inputs is an epoch's input set.
type Inputs struct {
	Batches []*Batch       // by author, then slot
	Forks   map[int][]Hash // the sealed batches of each seat that signed two versions
	// Plans has the number of runs of each provider, for catalog versions that
	// batches name and the table does not. The recorder adds those that it knows.
	Plans    map[int][]int
	Readings []Reading // by provider; see Read
	CutOff   []int     // seats; see Read
	Seen     []int     // from rules 7 on, the slots that were seen
	Away     []int     // IDs; see Read
}

// OpenInputs returns the input set of a head, with every signature verified.
func (g *Genesis) OpenInputs(h *Head, file []byte) (*Inputs, error) {
	parts, err := unpack(file)
	if err != nil {
		return nil, err
	}
	if len(parts) != 5 || Sum("inputs", parts[0]) != h.Inputs {
		return nil, errors.New("the input set is of another header")
	}
	summary := &reader{data: parts[0]}
	summary.version()
	if summary.int() != h.Epoch {
		summary.refuse("the input set is of another epoch")
	}
	summary.catalogRef()
	batches, batchErr := openMap(parts[1], summary.commitment())
	forks, forkErr := openMap(parts[2], summary.commitment())
	bodies, bodyErr := split(parts[3], parts[4], len(batches)+len(forks))
	if err := errors.Join(summary.end(), batchErr, forkErr, bodyErr); err != nil {
		return nil, err
	}
	in := &Inputs{Forks: map[int][]Hash{}}
	for i, row := range forks {
		if err := in.addFork(g, h, row, bodies[len(batches)+i]); err != nil {
			return nil, err
		}
	}
	for i, row := range batches {
		if err := in.addBatch(g, h, row, bodies[i]); err != nil {
			return nil, err
		}
	}
	return in, nil
}

func split(offsets, data []byte, count int) (bodies [][]byte, err error) {
	offset := func(i int) uint64 { return binary.BigEndian.Uint64(offsets[8*i:]) }
	if len(offsets) != 8*(count+1) || offset(0) != 0 || offset(count) != uint64(len(data)) {
		return nil, errors.New("the offsets do not span the bodies")
	}
	for i := range count {
		if offset(i) > offset(i+1) || offset(i+1) > uint64(len(data)) {
			return nil, errors.New("the offsets do not rise")
		}
		bodies = append(bodies, data[offset(i):offset(i+1)])
	}
	return bodies, nil
}

func (in *Inputs) addBatch(g *Genesis, h *Head, row row, body []byte) error {
	b, err := g.openBatch(h.Charter, body)
	if err != nil {
		return err
	}
	key := &reader{data: row.key}
	if h.Seat(key.be32()) != b.Seat || int(key.take(1)[0]) != b.Slot || b.Epoch != h.Epoch || string(row.value) != string(b.ID[:]) {
		return errors.New("a batch is not the one that its row names")
	}
	if _, forked := in.Forks[b.Seat]; forked {
		return errors.New("an author has both a batch and a fork")
	}
	in.Batches = append(in.Batches, b)
	return key.end()
}

func (in *Inputs) addFork(g *Genesis, h *Head, row row, body []byte) error {
	key, value, proof := &reader{data: row.key}, &reader{data: row.value}, &reader{data: body}
	seat, a, b := h.Seat(key.be32()), g.signed(h.Charter, proof), g.signed(h.Charter, proof)
	if a.Seat != seat || b.Seat != seat || a.Epoch != h.Epoch || b.Epoch != h.Epoch || a.Slot != b.Slot || a.ID == b.ID {
		proof.refuse("a fork proof does not hold")
	}
	in.Forks[seat] = nil
	for range value.count() {
		value.uint()
		in.Forks[seat] = append(in.Forks[seat], value.hash())
	}
	return errors.Join(key.end(), value.end(), proof.end())
}
