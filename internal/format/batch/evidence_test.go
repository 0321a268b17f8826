package batch

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

var someVotes = []Votes{
	{Origin{4, 9, 0}, 1, 2, 0, Tag{1}},
	{Origin{4, 9, 299}, 0, 1 << 31, 0, Tag{}},
	{Origin{5, 0, 1<<32 - 1}, 1<<32 - 1, 0, 0, Tag{2}},
}

func someEvidence() Evidence {
	rec := job.Record{Job: job.Job{Epoch: 4, Provider: 8, Args: []string{"a"}}, Due: 5}
	return Evidence{
		Claims: []Claim{
			{Kind: Lost, Provider: 39_999, Item: mesh.ItemID{1}, Chunk: 1 << 30, Chunks: 4},
			{Kind: Restored, Item: mesh.ItemID{2}, Chunks: 1},
			{Kind: WrongJob, Provider: 8, Job: &rec},
		},
		Votes: NewVoteList(someVotes), Jobs: NewJobList(rec),
		ShutOut: NewSet([]int{3, 9000}), Tickets: NewSet([]int{0, 57_000}), Idle: NewSet([]int{299}),
	}
}

func encodeEvidence(e Evidence, v Version) []byte {
	var w wire.Writer
	e.write(&w, v)
	return w.Buf
}

func decodeEvidence(data []byte, v Version) (Evidence, error) {
	r := wire.NewReader("evidence", data)
	e := readEvidence(r, v)
	return e, r.Close()
}

func TestEvidenceSurvivesEncoding(t *testing.T) {
	for _, v := range []Version{V1, V2} {
		want := someEvidence()
		want.Votes = want.Votes.in(v)
		got, err := decodeEvidence(encodeEvidence(someEvidence(), v), v)
		if err != nil || !reflect.DeepEqual(got, want) || !slices.Equal(slices.Collect(got.Votes.All()), someVotes) {
			t.Fatalf("got %+v, %v", got, err)
		}
	}
}

func TestUnanimousVotesTakeOneByteAndATag(t *testing.T) {
	var votes []Votes
	for author := range mesh.AuditorID(99) {
		votes = append(votes, Votes{Origin: Origin{1, 0, 3 * author}, Refuted: AllClaims},
			Votes{Origin: Origin{1, 0, 3*author + 1}, Confirmed: AllClaims},
			Votes{Origin: Origin{1, 0, 3*author + 2}, Confirmed: AllClaims, Tag: Tag{1}})
	}
	list := NewVoteList(votes)
	if want := 3 + 99*(3+len(Tag{})); list.Size() != want || !slices.Equal(slices.Collect(list.All()), votes) {
		t.Fatalf("%d bytes, want %d", list.Size(), want)
	}
}

func TestEvidencePastItsLimitsIsRefused(t *testing.T) {
	count := func(n int) (all []int) {
		for i := range n {
			all = append(all, i)
		}
		return all
	}
	var manyVotes []Votes
	for i := range MaxVotes + 1 {
		manyVotes = append(manyVotes, Votes{Origin: Origin{Epoch: mesh.Epoch(i)}, Refuted: 1})
	}
	some := someEvidence()
	votes := map[string][]Votes{
		"votes":              manyVotes,
		"votes out of order": {someVotes[2], someVotes[0]},
		"votes repeated":     {someVotes[0], someVotes[0]},
		"votes both ways":    {{Confirmed: 3, Refuted: 1}},
		"votes on no claim":  {{}},
	}
	for name, e := range map[string]Evidence{
		"claims":              {Claims: slices.Repeat(some.Claims[:1], MaxClaims+1)},
		"wrong jobs":          {Claims: slices.Repeat(some.Claims[2:], 2)},
		"jobs":                {Jobs: NewJobList(slices.Repeat(some.Jobs.Records(), MaxJobs+1)...)},
		"tickets":             {Tickets: NewSet(count(MaxTickets + 1))},
		"votes":               {},
		"votes out of order":  {},
		"votes repeated":      {},
		"votes both ways":     {},
		"votes on no claim":   {},
		"seat past any limit": {Idle: NewSet([]int{mesh.MaxAuditors})},
	} {
		for _, v := range []Version{V1, V2} {
			e.Votes = packVotes(votes[name], v)
			if _, err := decodeEvidence(encodeEvidence(e, v), v); err == nil {
				t.Errorf("%s: accepted in version %d", name, v+1)
			}
		}
	}
}

func FuzzEvidence(f *testing.F) {
	f.Add(encodeEvidence(someEvidence(), V1))
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := decodeEvidence(data, V1)
		if err != nil {
			return
		}
		e.Votes = NewVoteList(slices.Collect(e.Votes.All()))
		if again := encodeEvidence(e, V1); !bytes.Equal(again, data) {
			t.Fatalf("%x encodes again as %x", data, again)
		}
	})
}

func TestSilentVotesNeedVersion3AndAConfirmation(t *testing.T) {
	for _, c := range []struct {
		silent  uint32
		version Version
		valid   bool
	}{{1, V3, true}, {1, V2, false}, {4, V3, false}} {
		votes := []Votes{{Origin: Origin{4, 9, 0}, Confirmed: 3, Refuted: 4, Silent: c.silent, Tag: Tag{1}}}
		got, err := decodeEvidence(encodeEvidence(Evidence{Votes: NewVoteList(votes)}, c.version), c.version)
		if (err == nil) != c.valid || c.valid && !slices.Equal(slices.Collect(got.Votes.All()), votes) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
