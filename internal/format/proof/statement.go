package proof

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A statement proves what one provider earned in consecutive epochs, under the last of their verdicts.
// Each header names the root of the one before, so it needs no certificates. Its entries
// are much alike, and compression leaves little but their new hashes.

// Limits on a statement. The one on bytes holds both before and after compression.
const (
	MaxStatementEpochs = 128
	MaxStatementBytes  = MaxStatementEpochs * 16 << 10
)

// An Entry is what one verdict says about a provider's pay.
type Entry struct {
	Header       verdict.Header
	Provider     *verdict.ProviderRow // nil if it had not joined
	Held         uint64
	JobPay       *verdict.JobPay
	Seen         *verdict.Seen // nil before rules 7
	Earned       verdict.Earned
	FormerPayees verdict.FormerPayees
}

// BuildEntry returns a table's part of a provider's statement.
func BuildEntry(table *verdict.File, p mesh.ProviderID) ([]byte, error) {
	row, err := verdict.FindProvider(table, p)
	if err != nil {
		return nil, err
	}
	queries := []verdict.Query{verdict.ProviderQuery(p), verdict.JobPayQuery(p), verdict.SeenQuery(), verdict.EarnedQuery(p), verdict.FormerPayeesQuery(p)}
	if mayHoldPay(row) {
		queries = append(queries, verdict.HeldQuery(p))
	}
	excerpt, err := table.Prove(queries...)
	var w wire.Writer
	w.Bytes(table.Encode())
	w.Bytes(excerpt)
	return w.Buf, err
}

func mayHoldPay(row *verdict.ProviderRow) bool { return row != nil && !row.Verified() }

// BuildStatement joins entries, which come oldest first.
func BuildStatement(entries [][]byte) []byte {
	var w wire.Writer
	w.Uint(version)
	w.Count(len(entries))
	w.Fixed(bytes.Join(entries, nil))
	var out bytes.Buffer
	compressor := gzip.NewWriter(&out)
	_, _ = compressor.Write(w.Buf) // writing to memory cannot fail
	_ = compressor.Close()
	return out.Bytes()
}

// VerifyStatement returns the entries of so many epochs, oldest first. The last has a trusted root.
func VerifyStatement(statement []byte, p mesh.ProviderID, epochs int, root mesh.Hash) ([]Entry, error) {
	plain, err := gzip.NewReader(bytes.NewReader(statement))
	if err == nil {
		statement, err = io.ReadAll(io.LimitReader(plain, MaxStatementBytes))
	}
	if err != nil {
		return nil, fmt.Errorf("%w statement: %w", wire.ErrMalformed, err)
	}
	r := wire.NewReader("statement", statement)
	r.Version(version)
	if n := r.Count(MaxStatementEpochs); n != epochs {
		r.Failf("it has %d epochs, and not %d", n, epochs)
	}
	headers, excerpts := make([][]byte, epochs), make([][]byte, epochs)
	for i := range epochs {
		headers[i], excerpts[i] = r.Bytes(verdict.MaxHeadBytes), r.Bytes(MaxStatementBytes)
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	entries := make([]Entry, epochs)
	for i := epochs - 1; i >= 0; i-- {
		if err := entries[i].verify(headers[i], excerpts[i], p, root); err != nil {
			return nil, err
		}
		root = entries[i].Header.Prev
	}
	return entries, nil
}

func (e *Entry) verify(header, excerpt []byte, p mesh.ProviderID, root mesh.Hash) (err error) {
	if e.Header, err = verdict.DecodeHeader(header); err != nil {
		return err
	}
	if e.Header.Root() != root {
		return errors.New("the statement has a verdict that later ones do not build on")
	}
	table, err := e.Header.VerifyExcerpt(excerpt)
	if err != nil {
		return err
	}
	if e.Provider, err = verdict.FindProvider(table, p); err != nil {
		return err
	}
	if e.Seen, err = verdict.FindSeen(table); err != nil {
		return err
	}
	if e.Earned, err = verdict.FindEarned(table, p); err != nil {
		return err
	}
	if e.FormerPayees, err = verdict.FindFormerPayees(table, p); err != nil {
		return err
	}
	if e.JobPay, err = verdict.FindJobPay(table, p); err == nil && mayHoldPay(e.Provider) {
		e.Held, err = verdict.FindHeld(table, p)
	}
	return err
}
