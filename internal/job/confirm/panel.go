// Package confirm chooses the providers that run one job, and decides when their results can be relied on.
// It has no clock or socket. See journal/decisions/confirmed-jobs.md.
//
// A wrong result is accepted only if every provider that answers gives it. Providers are drawn at random,
// so n colluders meet with a chance of pⁿ, where p is their share. They could do better by making honest
// providers fail, as by withholding the input, until enough of their own have been drawn. So a job that loses any
// of its first n needs n+1 results, from at most n+Spares draws. That adds at most C(n+Spares, n+1)·pⁿ⁺¹.
package confirm

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

// Spares is how many providers a job may go to beyond those that it needs at first.
const Spares = 4

// Outcome is what a panel has found.
type Outcome uint8

// The outcomes.
const (
	Open   Outcome = iota // results are still expected
	Agreed                // enough providers gave one result, and none gave another
	Split                 // two results differ
	Short                 // too few providers answered
)

type state uint8

const (
	expected state = iota
	absent         // it failed or is late
	answered
)

type seat struct {
	state  state
	result job.Digest
}

// A Panel follows the providers of one job. They are numbered from 0 in the order of their draw.
type Panel struct {
	n     int
	seats []seat
}

// NewPanel returns the panel of a job that n providers are to confirm.
func NewPanel(n int) *Panel { return &Panel{n: n} }

// Wants reports whether another provider should be drawn now.
func (p *Panel) Wants() bool {
	hoped := p.count(answered) + p.count(expected)
	left := p.n + Spares - len(p.seats)
	return hoped < p.needed() && hoped+left >= p.needed() && !p.differ()
}

// Add seats a provider that has been drawn, and returns its number.
func (p *Panel) Add() int {
	p.seats = append(p.seats, seat{})
	return len(p.seats) - 1
}

// Miss notes that a provider has failed, or is late. It may still answer.
func (p *Panel) Miss(number int) { p.seats[number].state = absent }

// Answer notes a provider's result.
func (p *Panel) Answer(number int, result job.Digest) { p.seats[number] = seat{answered, result} }

// Outcome returns how the job stands, once all the providers that are wanted and can be had are seated.
// It is Open while any result is expected, since that one could differ.
func (p *Panel) Outcome() Outcome {
	switch {
	case p.count(expected) > 0:
		return Open
	case p.differ():
		return Split
	case p.count(answered) >= p.needed():
		return Agreed
	}
	return Short
}

// needed returns how many results must agree.
func (p *Panel) needed() int {
	if slices.ContainsFunc(p.seats[:min(p.n, len(p.seats))], func(s seat) bool { return s.state == absent }) {
		return p.n + 1
	}
	return p.n
}

func (p *Panel) count(of state) (n int) {
	for _, s := range p.seats {
		if s.state == of {
			n++
		}
	}
	return n
}

func (p *Panel) differ() bool {
	first := slices.IndexFunc(p.seats, func(s seat) bool { return s.state == answered })
	return slices.ContainsFunc(p.seats, func(s seat) bool { return s.state == answered && s.result != p.seats[first].result })
}
