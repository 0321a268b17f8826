package client

import (
	"context"
	"maps"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// Records reads the typed records of the newest catalog that the verdict adopted. Each takes one
// request, and is proved. So is its absence, and that a list leaves none out.
func (v *Verdict) Records(ctx context.Context) RecordReader {
	return catalog.RecordProofs{Root: v.head.After.Catalog.Root, Prove: func(key RecordKey) ([]byte, error) {
		if known := v.client.proved.record.Load(); known != nil && known.provedKey == (provedKey[RecordKey]{v.Root, key}) {
			return known.proof, nil
		}
		answer, err := v.Ask(ctx, Question{Kind: AskRecord, Record: key})
		if err != nil {
			return nil, err
		}
		return answer.RecordProof, nil
	}}
}

// WrittenSince reports whether changes after the verdict's give each of some records a value, which
// is empty for a deletion. It needs answers from a quorum of auditors.
func (v *Verdict) WrittenSince(ctx context.Context, records map[RecordKey][]byte) (bool, error) {
	pending, err := v.laterChanges(ctx)
	if err != nil {
		return false, err
	}
	pending.AwaitedRecords = maps.Clone(records)
	err = v.readPending(ctx, pending, func(ItemID) {})
	return err == nil && len(pending.AwaitedRecords) == 0, err
}

// HasRecords reports whether the newest catalog that the verdict adopted can have typed records.
// If not, its auditors may not know the question for one.
func (v *Verdict) HasRecords(ctx context.Context) (bool, error) {
	charter, err := v.announcedCharter(ctx, v.head.After.Charter)
	return err == nil && charter.Tagged(), err
}
