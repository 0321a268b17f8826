package intake

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheSieveFindsWhatASearchAtEveryOffsetDoes(t *testing.T) {
	r, all := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		var data []byte
		for range r.IntN(12) {
			word := words.words[r.IntN(len(words.words))]
			data = append(append(data, make([]byte, r.IntN(2)*r.IntN(40))...), word[r.IntN(4)/3:len(word)-r.IntN(4)/3]...)
		}
		var want []match
		for at := range data {
			for i, word := range words.words {
				if bytes.HasPrefix(data[at:], word) {
					want = append(want, match{i, at})
				}
			}
		}
		if got := words.find(nil, data); !slices.Equal(got, want) {
			t.Fatalf("%q has %v, want %v", data, got, want)
		}
		all += len(want)
	}
	if all < 20_000 {
		t.Errorf("only %d matches were tested", all)
	}
}
