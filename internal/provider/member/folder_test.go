package member

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestAnotherMembersRequestsAreLeftAloneWhenItsDiskTakesTheFoldersPlace(t *testing.T) {
	genesis, dir, other := meshtest.New(4).Genesis, t.TempDir(), t.TempDir()
	own, errOwn := Create(dir, genesis, nil)
	_, errOther := Create(other, genesis, nil)
	if err := errors.Join(errOwn, errOther, os.RemoveAll(dir), os.Rename(other, dir)); err != nil {
		t.Fatal(err)
	}
	_, err := own.Update(func(s *State) { s.Name = "attic" })
	if _, absent := os.Stat(own.Path(stateFile)); err == nil || absent == nil {
		t.Errorf("the update gave %v, and the file %v", err, absent)
	}
}

func TestAProviderThatAsksToReturnDoesNotCountAsGone(t *testing.T) {
	s := State{URL: "http://attic.example.org", URLIn: 2}
	s.RetiredIn(5, time.Now())
	s.number(s.Last(Address), time.Now())
	asking := s.MayReturnAfter(5)
	s.answered(s.LastNumber, request.Answer{Outcome: request.Done, Catalog: 6})
	if !asking || !s.MayReturnAfter(5) || s.MayReturnAfter(7) {
		t.Errorf("while it asks: %v; by the old verdict: %v; by a later one: %v", asking, s.MayReturnAfter(5), s.MayReturnAfter(7))
	}
}

func TestAClockThatWasAheadBarsNoLaterRequest(t *testing.T) {
	var s State
	var r Request
	now := time.Now()
	s.number(&r, now.Add(40*time.Hour))
	if s.number(&r, now); r.Number != uint64(now.UnixMilli()) {
		t.Errorf("the number is of %v", time.UnixMilli(int64(r.Number)))
	}
}
