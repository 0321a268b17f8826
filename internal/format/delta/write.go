package delta

import (
	"bufio"
	"bytes"
	"cmp"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// Write writes the difference of a table's file from that of any other table. It holds a few blocks in memory.
func Write(out io.Writer, table, base *io.SectionReader) error {
	tableFile, err := verdict.OpenFile(table, table.Size())
	if err != nil {
		return err
	}
	baseFile, err := verdict.OpenFile(base, base.Size())
	if err != nil {
		return err
	}
	w := &writer{out: bufio.NewWriterSize(out, 2*blockBytes), table: table, base: base}
	w.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedDefault), zstd.WithWindowSize(2*maxDictionary))
	if err != nil {
		return err
	}
	defer w.encoder.Close()
	for _, s := range tableFile.Sections {
		section := tableFile.Stored(s.Name)
		w.addUpTo(section.Start, span{}) // the header, before the first section
		w.addSection(section, baseFile.Stored(s.Name))
	}
	w.addUpTo(table.Size(), span{})
	_, _ = w.out.Write(encodeIndex(w.blocks)) // Flush reports the error
	return cmp.Or(w.err, w.out.Flush())
}

// A writer does nothing after its first error.
type writer struct {
	out         *bufio.Writer
	table, base io.ReaderAt
	encoder     *zstd.Encoder
	frame       bytes.Buffer
	blocks      []block
	last        block
	err         error
}

func (w *writer) addSection(section, base verdict.StoredSection) {
	rows, baseRows := section.Rows(), base.Rows()
	inBase := baseRows.Next()
	// skipBase passes the base's rows below a key, or those up to it, and returns where that ends.
	skipBase := func(key []byte, including bool) int64 {
		for inBase && (bytes.Compare(baseRows.Key, key) < 0 || including && bytes.Equal(baseRows.Key, key)) {
			inBase = baseRows.Next()
		}
		return base.Start + baseRows.Start
	}
	for more := rows.Next(); more && w.err == nil; {
		start, from, to := rows.Start, skipBase(rows.Key, false), int64(0)
		for ; more && rows.Start-start < blockBytes; more = rows.Next() {
			to = skipBase(rows.Key, true)
		}
		w.add(rows.Start-start, span{from, min(to-from, maxDictionary)})
	}
	w.err = cmp.Or(w.err, rows.Err(), baseRows.Err())
	// The index and the tree follow. Their hashes are the base's wherever the rows are.
	size := min(section.End-w.last.table.end(), base.End-base.Start)
	w.addUpTo(section.End, span{base.End - size, size})
}

// addUpTo adds the table's bytes up to end. They may resemble a range of the base, byte for byte.
func (w *writer) addUpTo(end int64, similar span) {
	for w.last.table.end() < end && w.err == nil {
		size := min(end-w.last.table.end(), blockBytes)
		part := span{similar.at, min(similar.size, size)}
		w.add(size, part)
		similar = span{part.end(), similar.size - part.size}
	}
}

// add adds the table's next block, with a range of the base as its dictionary.
func (w *writer) add(size int64, similar span) {
	next := span{w.last.table.end(), size}
	var stored []byte
	stored, w.err = w.encode(next, similar)
	_, _ = w.out.Write(stored) // Flush reports the error
	w.last = block{next, span{w.last.stored.end(), int64(len(stored))}, similar}
	w.blocks = append(w.blocks, w.last)
}

func (w *writer) encode(next, similar span) ([]byte, error) {
	data, err := next.read(w.table)
	if err != nil {
		return nil, err
	}
	dictionary, err := similar.read(w.base)
	if err != nil || bytes.Equal(data, dictionary) {
		return nil, err
	}
	option := zstd.WithEncoderDictRaw(dictionaryID, dictionary)
	if len(dictionary) == 0 {
		option = zstd.WithEncoderDictDelete()
	}
	w.frame.Reset()
	if err := w.encoder.ResetWithOptions(&w.frame, option); err != nil {
		return nil, err
	}
	_, _ = w.encoder.Write(data) // Close reports the error
	if err := w.encoder.Close(); err != nil || w.frame.Len() >= len(data) {
		return data, err
	}
	return w.frame.Bytes(), nil
}
