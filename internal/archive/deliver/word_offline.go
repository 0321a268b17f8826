package deliver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Where the key is on a machine that cannot reach the auditors, two files carry the word there and back.
const (
	requestsFile = "word-requests.json" // a vouch.Poll
	wordsFile    = "words.json"         // a vouch.Word by URL
)

// noteRequests saves what the auditors ask for, and returns the error that tells the operator how to go on.
func (r *round) noteRequests() error {
	steps := fmt.Errorf("%w, and its key is not here; give --archive-secret, or copy %s to the folder with the key, "+
		"run 'auditmesh archive vouch --epoch %d --no-submit' there if that verdict is the mesh's last, copy %s back, and submit again within an epoch",
		ErrMeshWaits, r.archive.Path(requestsFile), r.Proved, wordsFile)
	return errors.Join(steps, r.archive.WriteNote(requestsFile, r.Poll))
}

// SignWords signs a person's word for the requests that a submit without the key has saved. It returns how many.
func SignWords(a *archive.Archive, final mesh.Epoch) (int, error) {
	var poll vouch.Poll
	if found, err := a.ReadNote(requestsFile, &poll); err != nil {
		return 0, err
	} else if !found || poll.Answers == nil {
		return 0, fmt.Errorf("there is no %s; 'archive submit' writes it where the key is missing", a.Path(requestsFile))
	}
	known, err := loadFinality(a)
	if err := cmp.Or(err, checkLast(final, max(poll.Proved, known.epoch())), checkLast(final, poll.Proved)); err != nil {
		return 0, err
	}
	var words map[string]vouch.Word
	for signer, err := range a.SignersOfWord(anyMarked(poll, poll.Recipients())) {
		if err != nil {
			return 0, err
		}
		words = signFor(a, signer, poll, poll.Recipients())
		break
	}
	if err := spendFoundingWord(a); err != nil {
		return 0, err
	}
	return len(words), a.WriteNote(wordsFile, words)
}

// sendCarried sends the words that SignWords has made, to the auditors that have not restarted since.
// It sends none if a later verdict has been proved since.
func (r *round) sendCarried(ctx context.Context) {
	var words map[string]vouch.Word
	if _, err := r.archive.ReadNote(wordsFile, &words); err != nil {
		r.Failed = append(r.Failed, archive.Problem{What: wordsFile, Why: err.Error()})
		return
	}
	for url, word := range words {
		if word.Nonce != r.Answers[url].Nonce || word.Final != r.Proved {
			delete(words, url)
		}
	}
	if _, err := r.send(ctx, words); err != nil {
		r.Failed = append(r.Failed, archive.Problem{What: wordsFile, Why: err.Error()})
	}
}
