package carry

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sort"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var measure = flag.Bool("capacity", false, "find how many job records a mesh carries in an epoch")

// badDay is the job records of an epoch at three times the archive's 500,000 jobs a day.
const badDay = 63_000

// carrySteadily offers so many records an epoch, for four epochs, to the auditors that are up.
// It fails unless each gets three witnesses, and is in a batch of its due epoch.
func carrySteadily(c *mesh.Charter, up, perEpoch int) error {
	const epochs, lead = 4, 5 // a client names the epoch that runs five slots later
	r, books := rand.New(rand.NewPCG(1, 0)), make([]*Book, up)
	for i := range books {
		books[i] = New(schedule)
	}
	carriedAt, owed, made := map[mesh.Hash]int{}, map[mesh.Epoch]int{}, 0
	carriedBefore := func(tick int) func(mesh.Hash) bool {
		return func(id mesh.Hash) bool {
			at, carried := carriedAt[id]
			return carried && at < tick
		}
	}
	for tick := range epochs * schedule.Slots {
		epoch, slot := mesh.Epoch(1+tick/schedule.Slots), mesh.Slot(tick%schedule.Slots)
		for range perEpoch / schedule.Slots {
			made++
			rec := job.Record{Job: job.Job{Epoch: epoch, Provider: mesh.ProviderID(made), InputSize: 160 << 20}, Due: mesh.Epoch(1 + (tick+lead)/schedule.Slots)}
			rec.MemoryBytes, rec.OutputBytes = 64<<20, 1<<20
			taken := 0
			for _, i := range r.Perm(up)[:min(up, 9)] {
				if taken < 3 && books[i].Accept(rec, taken, c, schedule.SlotStart(epoch, slot)) == nil {
					taken++
				}
			}
			if taken < 3 {
				return fmt.Errorf("in slot %d of epoch %d, only %d auditors had room", slot, epoch, taken)
			}
			owed[rec.Due]++
		}
		for _, book := range books {
			if slot == 1 {
				book.Learn(epoch-1, carriedBefore(tick-1))
			}
			records, _ := book.Take(epoch, slot, c, (batch.Limit(c)-batch.Reserved(c))*2/3, carriedBefore(tick))
			for _, rec := range records {
				if id := rec.ID(); !carriedBefore(tick + 1)(id) {
					carriedAt[id] = tick
					owed[rec.Due]--
				}
			}
		}
		if int(slot) == schedule.Slots-1 && owed[epoch] > 0 {
			return fmt.Errorf("epoch %d lacks %d of its records", epoch, owed[epoch])
		}
	}
	return nil
}

func TestSixteenAuditorsCarryABadDay(t *testing.T) {
	if err := carrySteadily(charter(16), 16, badDay); err != nil {
		t.Error(err)
	}
}

func TestSixteenAuditorsCarryAUsualDayWithFiveDown(t *testing.T) {
	if err := carrySteadily(charter(16), 11, badDay/3); err != nil {
		t.Error(err)
	}
}

// The archive raises batch_providers by itself as providers join.
func TestAMeshOfTenTimesTheProvidersCarriesTenTimesTheJobs(t *testing.T) {
	if !*measure {
		t.Skip("needs -capacity")
	}
	c := charter(300)
	c.Params.BatchProviders = 400_000
	if err := carrySteadily(c, c.Roster.Quorum(), 210_000); err != nil {
		t.Error(err)
	}
}

func TestMeasureCapacity(t *testing.T) {
	if !*measure {
		t.Skip("needs -capacity")
	}
	for _, m := range []struct{ rules, minRuns, up int }{{4, 300, 16}, {4, 300, 11}, {4, 16, 16}, {5, 300, 16}, {5, 300, 11}, {5, 16, 16}, {5, 16, 11}} {
		t.Run(fmt.Sprintf("%+v", m), func(t *testing.T) {
			t.Parallel()
			c := charter(16)
			c.Params.Rules, c.Params.MinRuns = uint64(m.rules), uint64(m.minRuns)
			thousands := sort.Search(191, func(n int) bool { return carrySteadily(c, m.up, 1000*(n+1)) != nil })
			if t.Logf("%+v: %d,000 records an epoch", m, thousands); thousands == 0 {
				t.Fail()
			}
		})
	}
}
