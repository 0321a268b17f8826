package catalog

import (
	"bytes"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// leastAmount is what even the smallest change counts as, in bytes. Each takes three files at every auditor.
const leastAmount = 64 << 10

// Amounts is what changes take of a working key's daily limits.
type Amounts struct {
	Bytes     uint64
	Providers uint64 // records that add or edit one
	// These count the records with a new conviction, and with a new limit on downloads.
	Convictions, DownloadLimits uint64
}

// DailyPenalties returns how many providers of a catalog a working key may convict in a day, and for how many it may set a
// limit on downloads. Those are more, since they take back no pay, release no copy for weeks, and mostly end by themselves.
//
// day has the amounts of all working keys in the last day. The providers that those have added or edited do not count,
// so that no key can raise its limit by listing more.
func DailyPenalties(providers []Provider, day Amounts) (convictions, limits uint64) {
	var listed uint64
	for i := range providers {
		if !providers[i].Retired {
			listed++
		}
	}
	edited := day.Providers - min(day.Providers, day.Convictions+day.DownloadLimits)
	convictions = max(3, (listed-min(listed, edited))/100)
	return convictions, 5 * convictions
}

// Plus returns the sum of two amounts.
func (a Amounts) Plus(b Amounts) Amounts {
	return Amounts{a.Bytes + b.Bytes, a.Providers + b.Providers, a.Convictions + b.Convictions, a.DownloadLimits + b.DownloadLimits}
}

// LeastAmounts returns the amounts of a change as far as its header shows them.
func (h *Header) LeastAmounts() Amounts {
	return Amounts{Bytes: max(uint64(HeaderSize)+uint64(h.bodySize()), leastAmount)}
}

// ReadAmounts reads the start of a change's body, and returns the change's amounts. It stops
// once it has counted more than limit providers, so what it reads is bounded by limit and the header.
// Whether the body is the one that was signed shows only when it is imported.
func ReadAmounts(h *Header, body io.Reader, limit uint64) (Amounts, error) {
	amounts := h.LeastAmounts()
	if _, err := io.CopyN(io.Discard, body, int64(h.CharterBytes)); err != nil {
		return amounts, err
	}
	part := io.LimitReader(body, int64(h.ProviderBytes))
	var pending bytes.Buffer
	for amounts.Providers <= limit {
		r, rest, whole := trie.CutRecord(pending.Bytes())
		if whole && isRecord(r.Key) { // all providers come before the typed records
			break
		} else if whole {
			amounts.Providers++
			if p, err := decodeProvider(r.Key, r.Value); err == nil { // the import refuses any other
				amounts = amounts.Plus(p.penalties(h.Seq))
			}
			pending.Next(pending.Len() - len(rest))
			continue
		}
		const step = 2 * trie.MaxValue // so that a record which is still not whole is malformed
		if pending.Len() >= step {
			break
		}
		if n, err := pending.ReadFrom(io.LimitReader(part, step)); n == 0 || err != nil {
			return amounts, err
		}
	}
	return amounts, nil
}

// Amounts returns those of change seq, with its header.
func (s *Store) Amounts(seq uint64) (*Header, Amounts, error) {
	h, err := s.Header(seq)
	if err != nil {
		return nil, Amounts{}, err
	}
	file, err := osfile.Open(s.path(changesDir, seq))
	if err != nil {
		return nil, Amounts{}, err
	}
	defer file.Close()
	amounts, err := ReadAmounts(h, io.NewSectionReader(file, int64(HeaderSize), h.bodySize()), MaxProviders)
	if err != nil {
		return nil, Amounts{}, fmt.Errorf("change %d in %s: %w", seq, s.dir, err)
	}
	return h, amounts, nil
}
