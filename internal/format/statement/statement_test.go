package statement

import (
	"math/rand/v2"
	"net/url"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

var (
	secret, meshID = meshtest.Key("provider"), mesh.Hash{1}
	key            = secret.Public().Sign
)

func TestAStatementOfAnyDensityComesBackWholeAndFits(t *testing.T) {
	for _, percent := range []int{1, 10, 33, 50, 90, 100} {
		random := rand.New(rand.NewPCG(uint64(percent), 0))
		var places, got []uint64
		for place := range uint64(MaxParts * batch.WindowCopies) {
			if random.IntN(100) < percent {
				places = append(places, place)
			}
		}
		query, _ := url.ParseQuery(Ask(7).Query())
		q, err := ParseQuestion(query)
		answer := Statement(batch.NewStatementParts(3, 9, places)).Sign(secret, meshID, q)
		opened, errOpen := Open(answer, 3, key, meshID, q)
		for _, part := range opened {
			if got = slices.AppendSeq(got, part.Places()); len(part.Key()) >= 700 {
				t.Errorf("%d%%: a part has %d bytes", percent, len(part.Key()))
			}
		}
		if err != nil || errOpen != nil || q.Epoch != 7 || !slices.Equal(got, places) || len(answer) > MaxBytes {
			t.Errorf("%d%%: %d of %d places in %d bytes: %v, %v", percent, len(got), len(places), len(answer), err, errOpen)
		}
	}
}

func TestAStatementAnswersOneQuestionOfOneProviderAndMesh(t *testing.T) {
	q := Ask(7)
	answer := Statement(batch.NewStatementParts(3, 9, []uint64{1, 5000})).Sign(secret, meshID, q)
	refuses := func(name string, answer []byte, p mesh.ProviderID, key keys.SignKey, meshID mesh.Hash, q Question) {
		if _, err := Open(answer, p, key, meshID, q); err == nil {
			t.Errorf("%s: it is taken", name)
		}
	}
	refuses("replayed", answer, 3, key, meshID, Ask(7))
	refuses("for another epoch", answer, 3, key, meshID, Question{8, q.Nonce})
	refuses("of another provider", answer, 4, key, meshID, q)
	refuses("under another key", answer, 3, meshtest.Key("other").Public().Sign, meshID, q)
	refuses("with no key", answer, 3, keys.SignKey{}, meshID, q)
	refuses("of another mesh", answer, 3, key, mesh.Hash{2}, q)
	for i := range answer {
		changed := slices.Clone(answer)
		changed[i] ^= 1
		refuses("changed", changed, 3, key, meshID, q)
		refuses("cut short", answer[:i], 3, key, meshID, q)
	}
}

func TestANoticeNeedsItsProvidersSignature(t *testing.T) {
	encoded := NewNotice(secret, meshID, 3, 7).Encode()
	if n, err := DecodeNotice(encoded); err != nil || n.Verify(key, meshID) != nil || n.Provider != 3 || n.Verdict != 7 {
		t.Errorf("got %+v: %v", n, err)
	}
	for i := range encoded {
		changed := slices.Clone(encoded)
		changed[i] ^= 1
		if n, err := DecodeNotice(changed); err == nil && n.Verify(key, meshID) == nil {
			t.Errorf("byte %d can be changed", i)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(Statement(batch.NewStatementParts(3, 9, []uint64{1, 5000})).Sign(secret, meshID, Question{}))
	f.Add(NewNotice(secret, meshID, 3, 7).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if n, err := DecodeNotice(data); err == nil && !slices.Equal(n.Encode(), data) {
			t.Error("a notice has two encodings")
		}
		if s, err := Open(data, 3, key, meshID, Question{}); err == nil && !slices.Equal(s.Sign(secret, meshID, Question{}), data) {
			t.Error("a statement has two encodings")
		}
	})
}
