package docket

import (
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Tags checks the tags on votes as their batches arrive, at a hash each, so that
// Settle need not. It keeps a byte for each vote of one epoch. Nil has checked none.
type Tags struct {
	versions map[batch.Origin]mesh.Hash // of each filing, the first that was heard
	checked  map[mesh.Hash][]tagCheck   // by the voter's batch, and the vote's place in it
}

// tagCheck is what a vote's tag showed for the version of its filing that Tags has.
type tagCheck uint8

const (
	unchecked tagCheck = iota // the filing had not been heard
	tagHolds
	tagFails
)

// NewTags returns the Tags for the epoch after the one that left prev.
func NewTags(prev *State) *Tags {
	t := &Tags{versions: map[batch.Origin]mesh.Hash{}, checked: map[mesh.Hash][]tagCheck{}}
	for _, f := range prev.Filings {
		t.versions[f.Origin] = f.Batch
	}
	return t
}

// Hear takes a batch of the epoch.
func (t *Tags) Hear(b *batch.Batch) {
	if _, heard := t.versions[b.Origin()]; !heard && len(b.Claims) > 0 {
		t.versions[b.Origin()] = b.ID()
	}
	var checks []tagCheck
	for v := range b.Votes.All() {
		check := unchecked
		if v.Confirmed != 0 {
			check = t.check(b, v)
		}
		checks = append(checks, check)
	}
	if checks != nil {
		t.checked[b.ID()] = checks
	}
}

func (t *Tags) check(by *batch.Batch, v batch.Votes) tagCheck {
	version, heard := t.versions[v.Origin]
	if !heard {
		return unchecked
	}
	if f := (Filing{Origin: v.Origin, Batch: version}); f.Confirmed(by, v) == 0 {
		return tagFails
	}
	return tagHolds
}

// knows reports whether the checks of votes on f were made for this version of it.
func (t *Tags) knows(f *Filing) bool { return t != nil && t.versions[f.Origin] == f.Batch }

// of returns the checks of b's votes, or nil if it was not heard.
func (t *Tags) of(b *batch.Batch) []tagCheck {
	if t == nil {
		return nil
	}
	return t.checked[b.ID()]
}
