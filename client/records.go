package client

import (
	"context"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// Records reads the typed records of the newest catalog that the verdict adopted. Each takes one
// request, and is proved. So is its absence, and that a list leaves none out.
func (v *Verdict) Records(ctx context.Context) RecordReader {
	return catalog.RecordProofs{Root: v.head.After.Catalog.Root, Prove: func(key RecordKey) ([]byte, error) {
		answer, err := v.Ask(ctx, Question{Kind: AskRecord, Record: key})
		if err != nil {
			return nil, err
		}
		return answer.RecordProof, nil
	}}
}
