// Package score turns an epoch's input set into its verdict: who passes, how far
// each auditor is trusted, scores and reward shares. docs/scoring.md gives the
// formulas.
//
// The flow is batches to a [Hearing], the hearing to rows ([Rules.Grade]), and rows
// to a table ([Compute]). Everything is integer arithmetic on one goroutine, so
// any processor gets the same root.
package score

import "github.com/auditmesh/auditmesh/internal/format/verdict"

const unit = verdict.Unit
