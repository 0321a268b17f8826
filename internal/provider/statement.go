package provider

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/statement"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

// Unserved counts the copies that the daemon should serve and does not.
type Unserved struct {
	// Absent copies cannot be opened. Their files are gone, or their disk is unplugged or hung.
	Absent int
	// Damaged copies have wrong or unreadable bytes, or had and have not been read whole since.
	Damaged int
}

// Total returns the sum of both kinds.
func (u Unserved) Total() int { return u.Absent + u.Damaged }

// MostNamed is how many copies of each kind an Overview names.
const MostNamed = 20

// UnservedIDs has the lowest IDs among the copies that Unserved counts, in order.
type UnservedIDs struct{ Absent, Damaged []mesh.ItemID }

// withLowest adds an ID to a sorted list, and keeps the first MostNamed.
func withLowest(ids []mesh.ItemID, id mesh.ItemID) []mesh.ItemID {
	at, _ := slices.BinarySearchFunc(ids, id, func(a, b mesh.ItemID) int { return bytes.Compare(a[:], b[:]) })
	ids = slices.Insert(ids, at, id)
	return ids[:min(len(ids), MostNamed)]
}

// stated is what the daemon now says that it does not serve.
type stated struct {
	Unserved
	first     UnservedIDs
	statement statement.Statement
}

// giveStatement answers an auditor's question, or anybody's.
func (s *Server) giveStatement(w http.ResponseWriter, r *http.Request) error {
	question, err := statement.ParseQuestion(r.URL.Query())
	if err != nil {
		return fault.WithStatus(http.StatusBadRequest, err)
	}
	answer := s.stated.Load().statement.Sign(s.config.Secret, s.config.Authority.meshID, question)
	describeSlice(w.Header(), uint64(len(answer)))
	_, err = s.line.Yielding(r.Context(), flushing{&patientWriter{w: w}}).Write(answer)
	return err
}

// notices is what the auditors were last asked to fetch.
type notices struct {
	told        map[mesh.ItemID]bool
	toldAt      time.Time
	toldVerdict mesh.Epoch
}

// unserved returns the copies that are due, and that fail or are withheld.
func (c *checker) unserved(dueBy mesh.Epoch) map[mesh.ItemID]bool {
	ids := map[mesh.ItemID]bool{}
	for id := range c.server.unproved.sizes() {
		if p, placed := c.placed[id]; placed && p.Due <= dueBy && (c.failing[id] || c.server.unproved.withholds(id)) {
			ids[id] = true
		}
	}
	return ids
}

// state brings the statement up to date, and asks the auditors to fetch it if it names a copy that they have not
// been told of. A statement counts for one epoch, so it also asks after each verdict, and twice an epoch in case
// that is late or an auditor was restarting.
func (c *checker) state(ctx context.Context, verdict, dueBy mesh.Epoch) error {
	ids, news := c.unserved(dueBy), false
	var now stated
	var places []uint64
	for id := range ids {
		places, news = append(places, c.placed[id].place), news || !c.told[id]
		if c.server.unproved.withholds(id) {
			now.Damaged++
			now.first.Damaged = withLowest(now.first.Damaged, id)
		} else {
			now.Absent++
			now.first.Absent = withLowest(now.first.Absent, id)
		}
	}
	slices.Sort(places)
	parts := batch.NewStatementParts(c.provider, c.listed.Catalog, places)
	now.statement = parts[:min(len(parts), statement.MaxParts)]
	c.logChange(c.server.stated.Swap(&now).Unserved, now.Unserved)
	if len(ids) == 0 {
		c.told = nil
		return nil
	}
	since := time.Since(c.toldAt)
	if since < c.schedule.SlotLength()/2 || !news && verdict == c.toldVerdict && since < c.schedule.EpochLength()/2 {
		return nil
	}
	c.server.saveDamage() // so that no crash lets a damaged copy pass for sound
	c.server.saveUnproved()
	if err := c.verdicts.Notify(ctx); err != nil {
		return err
	}
	c.notices = notices{ids, time.Now(), verdict}
	return nil
}

func (c *checker) logChange(before, now Unserved) {
	switch {
	case now.Total() > before.Total():
		c.log.Warn("copies are not served, and earn nothing until they are; mount a disk that is missing, or leave them for the archive to replace",
			"absent", now.Absent, "damaged", now.Damaged)
	case now.Total() == 0 && before.Total() > 0:
		c.log.Info("all copies are served again")
	}
}
