package suspend

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

const (
	// A message of packFrom bytes or more is compressed. The report of the largest catalog then fits a channel's message.
	packFrom = 16 << 10
	// maxUnpacked allows two bytes for each provider, which is the most that a report or a bulletin takes.
	maxUnpacked = 2*catalog.MaxProviders + 4<<10
)

// pack compresses a large message, and returns any other as it is.
func pack(plain []byte) []byte {
	if len(plain) < packFrom {
		return plain
	}
	packed := bytes.NewBuffer([]byte{kindPacked})
	w, _ := flate.NewWriter(packed, flate.HuffmanOnly) // the level is valid, and a buffer takes every write
	_, _ = w.Write(plain)
	_ = w.Close()
	return packed.Bytes()
}

// unpack is the inverse of pack.
func unpack(data []byte) ([]byte, error) {
	if len(data) == 0 || data[0] != kindPacked {
		return data, nil
	}
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(data[1:])), maxUnpacked+1))
	if err != nil {
		return nil, fmt.Errorf("decompressing a message: %w", err)
	}
	if len(plain) > maxUnpacked {
		return nil, errors.New("a compressed message is too large")
	}
	return plain, nil
}
