package sandbox

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

func TestAProcessOfAnotherReleaseGivesNoResult(t *testing.T) {
	var reports bytes.Buffer
	earlier := struct {
		Done   bool
		Result job.Result
	}{true, job.Result{Output: []byte("the output")}}
	if err := gob.NewEncoder(&reports).Encode(earlier); err != nil {
		t.Fatal(err)
	}
	child := &process{stdin: bufio.NewWriter(io.Discard), send: gob.NewEncoder(io.Discard), receive: gob.NewDecoder(&reports)}
	if err := child.converse(order{Protocol: protocol}, strings.NewReader(""), io.Discard, new(job.Result)); !errors.Is(err, ErrReplaced) {
		t.Errorf("an earlier child gave %v", err)
	}
	if err := new(parent).run(nil, order{}, nil); !errors.Is(err, ErrReplaced) {
		t.Errorf("an earlier parent got %v", err)
	}
}
