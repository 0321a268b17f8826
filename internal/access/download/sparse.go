package download

import (
	"bytes"
	"io"
	"os"
)

// holeBlock is the smallest hole that common file systems keep.
const holeBlock = 4096

var zeroBlock [holeBlock]byte

// Sparse returns a writer that appends to a file which ends at offset. It leaves holes in place of zeros, so a sparse file takes no more room than it did.
func Sparse(file *os.File, offset uint64) io.Writer { return &sparseWriter{file, int64(offset)} }

type sparseWriter struct {
	file   *os.File
	offset int64
}

func (w *sparseWriter) Write(data []byte) (int, error) {
	for done := 0; done < len(data); {
		length, zeros := w.run(data[done:])
		var err error
		if !zeros {
			_, err = w.file.WriteAt(data[done:done+length], w.offset)
		} else if done+length == len(data) { // the file's size says where to resume
			err = w.file.Truncate(w.offset + int64(length))
		}
		if err != nil {
			return done, err
		}
		done += length
		w.offset += int64(length)
	}
	return len(data), nil
}

// run returns the length of the first blocks of data that all have only zeros, or of which none has.
func (w *sparseWriter) run(data []byte) (length int, zeros bool) {
	for length < len(data) {
		size := min(len(data)-length, holeBlock-int((w.offset+int64(length))%holeBlock))
		isZero := bytes.Equal(data[length:length+size], zeroBlock[:size])
		if length > 0 && isZero != zeros {
			break
		}
		length, zeros = length+size, isZero
	}
	return length, zeros
}
