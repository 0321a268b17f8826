package inplace

import (
	"bytes"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestAnAnswerCountsOnlyUnchangedAndForItsOwnQuestion(t *testing.T) {
	daemon, q := meshtest.Key("daemon"), Question{}
	for i := range byte(9) {
		q.Items = append(q.Items, mesh.ItemID{i})
	}
	key, answer := daemon.Public().Sign, q.Answer(daemon, map[mesh.ItemID]bool{{1}: true, {8}: true, {77}: true})
	if got, err := q.Open(answer, key); err != nil || !slices.Equal(got, []mesh.ItemID{{1}, {8}}) {
		t.Fatalf("it gives %v: %v", got, err)
	}
	for i := range answer {
		damaged := slices.Clone(answer)
		damaged[i] ^= 1
		_, errDamaged := q.Open(damaged, key)
		if _, errShort := q.Open(answer[:i], key); errDamaged == nil || errShort == nil {
			t.Errorf("damage at byte %d gives %v, and an end there %v", i, errDamaged, errShort)
		}
	}
	q.Nonce[0]++
	if _, err := q.Open(answer, key); err == nil {
		t.Error("the answer is replayed")
	}
}

func FuzzAQuestionHasOneEncoding(f *testing.F) {
	f.Add(Question{Items: make([]mesh.ItemID, MaxItems)}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if q, err := Decode(body); err == nil && (!bytes.Equal(q.Encode(), body) || len(body) > MaxBytes) {
			t.Errorf("%x decodes to %+v", body, q)
		}
	})
}
