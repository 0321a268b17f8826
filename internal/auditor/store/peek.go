package store

import (
	"bytes"
	"os"
)

// Peek returns the intact records in dir that are wanted, whatever their epochs. It skips what it
// cannot read. Unlike Open it needs no write, so it works on a full disk. The store must not be open.
func Peek(dir string, wanted func(data []byte) bool) (records []Record) {
	l := &Log{dir: dir}
	numbers, _ := l.list() // Open reports this error, and those below
	for _, number := range numbers {
		data, _ := os.ReadFile(l.path(number))
		contents, _ := decodeSegment(data)
		for _, r := range contents.records {
			if wanted(r.Data) {
				records = append(records, Record{r.Epoch, bytes.Clone(r.Data)})
			}
		}
	}
	return records
}
