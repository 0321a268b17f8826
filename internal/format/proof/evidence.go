package proof

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// MaxEvidenceBytes bounds an evidence file.
const MaxEvidenceBytes = 1 << 30

// Evidence is proofs under one verdict, with all that leads to that verdict
// from the genesis. It can be checked offline, for good.
type Evidence struct {
	Version   int       `json:"version"`
	Mesh      mesh.Hash `json:"mesh"`
	Head      []byte    `json:"head"`
	Handovers [][]byte  `json:"handovers,omitempty"`
	Charters  [][]byte  `json:"charters,omitempty"` // apart from the genesis charter
	Proofs    []Proved  `json:"proofs"`
	Inputs    []byte    `json:"inputs,omitempty"` // the whole input set, if wanted
}

// Proved is a question with its proof.
type Proved struct {
	Question Question `json:"question"`
	Proof    []byte   `json:"proof"`
}

// NewEvidence returns evidence, as yet without proofs, for a head and its path
// from the genesis.
func NewEvidence(head *verdict.Head, path *verdict.Path) *Evidence {
	e := &Evidence{Version: version, Mesh: head.Mesh, Head: head.Encode(), Proofs: []Proved{}}
	for i, h := range path.Handovers {
		e.Handovers = append(e.Handovers, h.Encode())
		e.Charters = append(e.Charters, path.Charters[i+1].Encode())
	}
	return e
}

// Encode returns the evidence file.
func (e *Evidence) Encode() []byte {
	data, err := json.MarshalIndent(e, "", "  ")
	if err != nil {
		panic(err) // every field is plain data
	}
	return append(data, '\n')
}

// Checked is what an evidence file proves.
type Checked struct {
	Head    *verdict.Head
	Charter *mesh.Charter
	Answers []*Answer
	Inputs  *inputs.Set // nil if the file has none
}

// Check verifies an evidence file with nothing but the genesis.
func Check(g *mesh.Genesis, data []byte) (*Checked, error) {
	e, err := decodeEvidence(data)
	if err != nil {
		return nil, fmt.Errorf("not an evidence file: %w", err)
	}
	follower := verdict.NewFollower(g)
	if ours := follower.Origin().Mesh; e.Mesh != ours {
		return nil, fmt.Errorf("the evidence is of mesh %s, and the genesis of %s", e.Mesh.Short(), ours.Short())
	}
	c := new(Checked)
	if c.Head, err = verdict.DecodeHead(e.Head); err != nil {
		return nil, err
	}
	path, err := follower.Follow(follower.Origin(), c.Head, index(e))
	if err != nil {
		return nil, err
	}
	c.Charter = path.Charter()
	v := Verifier{&c.Head.Header, batch.Scope{Mesh: e.Mesh, Slots: g.Schedule.Slots, Charter: c.Charter}}
	for _, p := range e.Proofs {
		answer, err := v.Verify(p.Question, p.Proof)
		if err != nil {
			return nil, fmt.Errorf("the proof of %s: %w", p.Question, err)
		}
		c.Answers = append(c.Answers, answer)
	}
	if e.Inputs != nil {
		if c.Inputs, err = inputs.Open(v.Scope, e.Inputs); err != nil {
			return nil, err
		}
		if c.Inputs.Root() != c.Head.Inputs {
			return nil, inputs.ErrWrongSet
		}
	}
	return c, nil
}

func decodeEvidence(data []byte) (*Evidence, error) {
	if len(data) > MaxEvidenceBytes {
		return nil, fmt.Errorf("it is over the limit of %d bytes", MaxEvidenceBytes)
	}
	e := new(Evidence)
	if err := wire.DecodeJSON(data, e); err != nil {
		return nil, err
	}
	if e.Version != version {
		return nil, fmt.Errorf("format version is %d, and this build reads version %d", e.Version, version)
	}
	return e, nil
}

// carried lets verdict.Follower read the heads and charters in a file.
type carried struct {
	heads    map[mesh.Epoch][]byte
	charters map[mesh.Hash][]byte
}

func index(e *Evidence) carried {
	c := carried{map[mesh.Epoch][]byte{}, map[mesh.Hash][]byte{}}
	for _, data := range e.Handovers {
		if head, err := verdict.DecodeHead(data); err == nil {
			c.heads[head.Epoch] = data
		}
	}
	for _, data := range e.Charters {
		if charter, err := mesh.DecodeCharter(data); err == nil {
			c.charters[charter.Hash()] = data
		}
	}
	return c
}

func (c carried) Head(e mesh.Epoch) ([]byte, error) { return present(c.heads[e]) }

func (c carried) Charter(hash mesh.Hash) ([]byte, error) { return present(c.charters[hash]) }

func present(data []byte) ([]byte, error) {
	if data == nil {
		return nil, errors.New("it is missing from the evidence, or damaged")
	}
	return data, nil
}
