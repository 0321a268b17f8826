package client

import (
	"context"

	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/publish/explain"
)

// Prove returns an evidence file with the answers to the questions, absences
// too. Anyone with the genesis can check it offline, at any later time.
func (v *Verdict) Prove(ctx context.Context, questions ...Question) ([]byte, error) {
	evidence, err := v.gather(ctx, questions)
	if err != nil {
		return nil, err
	}
	return evidence.Encode(), nil
}

func (v *Verdict) gather(ctx context.Context, questions []Question) (*proof.Evidence, error) {
	path, err := v.client.pool.PathTo(ctx, v.head)
	if err != nil {
		return nil, err
	}
	evidence := proof.NewEvidence(v.head, path)
	for _, q := range questions {
		answered, err := v.client.pool.Ask(ctx, &v.head.Header, v.charter, q)
		if err != nil {
			return nil, err
		}
		evidence.Proofs = append(evidence.Proofs, proof.Proved{Question: q, Proof: answered.Proof})
	}
	return evidence, nil
}

// Checked is what an evidence file proves.
type Checked struct {
	Summary
	Answers []*Answer `json:"answers"`
	// Explanation is set if the file came from Verdict.ProveExplanation.
	Explanation *Explanation `json:"explanation,omitempty"`
}

// CheckEvidence verifies an evidence file. It uses no network and no state,
// so it says what a verdict was, not that it is the latest.
func CheckEvidence(genesis *Genesis, file []byte) (*Checked, error) {
	c, err := proof.Check(genesis, file)
	if err != nil {
		return nil, err
	}
	checked := &Checked{Summary: summarize(genesis, c.Head, c.Charter), Answers: c.Answers}
	if c.Inputs != nil {
		checked.Explanation = explain.New(explain.Epoch{
			Schedule: genesis.Schedule, Header: &c.Head.Header, Charter: c.Charter, Inputs: c.Inputs,
		}, c.Answers)
	}
	return checked, nil
}
