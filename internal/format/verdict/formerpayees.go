package verdict

import (
	"encoding/binary"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// FormerPayeesSection has a FormerPayee for each ProviderKey and epoch, from rules 7 on.
const FormerPayeesSection SectionName = "former payees"

// FormerPayee is a payee that a provider had so lately that jobs which ran then can still count.
type FormerPayee struct {
	Provider mesh.ProviderID `json:"provider"`
	Until    mesh.Epoch      `json:"until"` // the last verdict whose row named it
	Payee    string          `json:"payee"`
	// Share is what this verdict pays for those jobs, of Whole. It is a part of the
	// provider's JobPay.Share if the verdict has one, and otherwise of its row's Share.
	Share uint64 `json:"share"`
}

// FormerPayees is in order of provider, and then of epoch.
type FormerPayees []FormerPayee

// Section returns the rows as a FormerPayeesSection.
func (payees FormerPayees) Section() *merkle.Map {
	var b merkle.Builder
	for _, former := range payees {
		var w wire.Writer
		w.Uint(rowVersion)
		w.Text(former.Payee)
		w.Uint(former.Share)
		b.Add(binary.BigEndian.AppendUint64(ProviderKey(former.Provider), uint64(former.Until)), w.Buf)
	}
	return b.Map()
}

// FormerPayeesQuery returns the query for FindFormerPayees.
func FormerPayeesQuery(p mesh.ProviderID) Query { return Prefix(FormerPayeesSection, ProviderKey(p)) }

// FindFormerPayees returns those of one provider.
func FindFormerPayees(r Reader, p mesh.ProviderID) (FormerPayees, error) {
	return findFormerPayees(r, FormerPayeesQuery(p))
}

// FormerPayees returns those of all providers.
func (t *Table) FormerPayees() (FormerPayees, error) {
	return findFormerPayees(t, Prefix(FormerPayeesSection, nil))
}

func findFormerPayees(from Reader, q Query) (payees FormerPayees, err error) {
	rows, err := from.Find(q)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		if len(row.Key) != 12 {
			return nil, fmt.Errorf("%w former payee: its key has %d bytes", wire.ErrMalformed, len(row.Key))
		}
		r := wire.NewReader("former payee", row.Value)
		r.Version(rowVersion)
		former := FormerPayee{Provider: mesh.ProviderID(binary.BigEndian.Uint32(row.Key)), Until: mesh.Epoch(binary.BigEndian.Uint64(row.Key[4:]))}
		former.Payee, former.Share = r.Text(mesh.MaxAddress), r.UintUpTo(Whole)
		if err := r.Close(); err != nil {
			return nil, err
		}
		payees = append(payees, former)
	}
	return payees, nil
}
