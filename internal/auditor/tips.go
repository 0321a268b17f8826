package auditor

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/format/batch"
)

// takeAdmission accepts a provider's signed list of lost copies, to carry in a
// batch of the epoch that it names.
func (n *node) takeAdmission(w http.ResponseWriter, r *http.Request) {
	data, ok := readUpload(w, r, int64(batch.MaxAdmissionBytes))
	if !ok {
		return
	}
	admission, err := batch.DecodeAdmission(data)
	if err != nil {
		answer(w, http.StatusBadRequest, err.Error())
		return
	}
	latest := n.latest.Load()
	if err := n.checkAdmission(&admission, latest); err != nil {
		answer(w, http.StatusUnprocessableEntity, err.Error())
		return
	}
	roster := latest.charterFor(admission.Epoch).Roster
	if !slices.ContainsFunc(roster, n.isSelf) {
		busy(w, fmt.Sprint("this auditor is not on the roster of epoch ", admission.Epoch))
		return
	}
	newest, err := n.catalog.At(latest.table.After.Catalog.Seq)
	if err != nil {
		busy(w, err.Error())
		return
	}
	// A refusal would send the daemon on to every other auditor, and each would read.
	if n.confirm(r.Context(), &admission, newest) != nil {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	answerTip(w, n.tips.Admit(admission, len(roster)))
}

// checkAdmission refuses one that would take a part of this auditor's share for nothing.
func (n *node) checkAdmission(a *batch.Admission, latest *held) error {
	if now, _, _ := n.schedule.At(n.steadyTime()); a.Epoch < now || a.Epoch > now+1 {
		return fmt.Errorf("the admission is for epoch %d, and this is epoch %d", a.Epoch, now)
	}
	planned, _ := n.terms(latest, a.Epoch)
	version, err := n.catalog.At(planned)
	if err != nil {
		return err
	}
	if batch.VersionUnder(version.Charter()) < batch.V2 {
		return errors.New("this mesh's rules take no admissions; the archive can raise them")
	}
	if version.Charter().Rules().TakesStatements {
		return errors.New("this mesh takes a daemon's statement in place of admissions; upgrade the daemon")
	}
	if !n.vouchers.Signed(n.mesh, version, a) {
		return fmt.Errorf("provider %d has not signed the admission", a.Provider)
	}
	if version, err = n.catalog.At(latest.table.After.Catalog.Seq); err != nil {
		return err
	}
	for _, item := range a.Items {
		if holds, err := version.Holds(a.Provider, item, a.Epoch); err != nil {
			return err
		} else if !holds {
			return fmt.Errorf("item %s is not due from provider %d in epoch %d", item, a.Provider, a.Epoch)
		}
	}
	return nil
}

// takeDamage accepts anyone's word that a provider served a range wrongly.
func (n *node) takeDamage(w http.ResponseWriter, r *http.Request) {
	data, ok := readUpload(w, r, batch.MaxDamageBytes)
	if !ok {
		return
	}
	claim, err := batch.DecodeDamage(data)
	if err != nil {
		answer(w, http.StatusBadRequest, err.Error())
		return
	}
	answerTip(w, n.tips.Damaged(claim, senders(r)...))
}

// senders returns the address that a request came from, and the one that it was
// forwarded for if it names any. Of those, a reverse proxy writes the last.
func senders(r *http.Request) []netip.Addr {
	nearest, _ := netip.ParseAddrPort(r.RemoteAddr) // the server wrote it
	forwarded := strings.Join(r.Header.Values("X-Forwarded-For"), ",")
	if origin, err := netip.ParseAddr(strings.TrimSpace(forwarded[strings.LastIndex(forwarded, ",")+1:])); err == nil {
		return []netip.Addr{nearest.Addr(), origin}
	}
	return []netip.Addr{nearest.Addr()}
}

func answerTip(w http.ResponseWriter, err error) {
	if errors.Is(err, exam.ErrFull) {
		answer(w, http.StatusTooManyRequests, err.Error())
		return
	}
	w.WriteHeader(http.StatusNoContent)
}
