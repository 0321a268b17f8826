package client

import (
	"bytes"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

func FuzzDecodeMark(f *testing.F) {
	encoded, _ := os.ReadFile("../testdata/vectors/site/v1/epochs/1/head")
	head, err := verdict.DecodeHead(encoded)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encodeMark(head))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := decodeMark(data); err == nil && !bytes.Equal(encodeMark(m), data) {
			t.Fatal("two encodings of one record")
		}
	})
}
