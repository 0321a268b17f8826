package fetch

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// downloadBuffer is how much of a long answer is taken from the system at once.
// Taking each group by itself costs a third more processor.
const downloadBuffer = 128 << 10

// leastPart is the least that a stock server may send of a longer range. It
// bounds the requests that one read can be made to take.
const leastPart = 256

// errOtherPage is an answer that is not about the item at all, such as a notice
// of maintenance. It is NoAnswer: it says nothing of the provider's copy.
var errOtherPage = errors.New("the answer is some other page")

// read is get, past any cache if the Fetcher is Fresh. A daemon refuses unknown
// parameters, but goes by the last of one that is repeated, and stock servers ignore all.
func (s *session) read(path []byte, header string) (*http.Response, error) {
	if s.fetcher.fresh {
		file, query, isSlice := bytes.Cut(path, []byte("?"))
		path, header = fmt.Appendf(nil, "%s?offset=%d", file, rand.Uint64()), header+"Cache-Control: no-cache\r\n"
		if isSlice {
			path = fmt.Appendf(path, "&%s", query)
		}
	}
	resp, err := s.get(path, header)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode/100 == 2 {
		NoteAnswer(s.ctx)
	}
	if s.fetcher.fresh && cmp.Or(resp.Header.Get("Age"), "0") != "0" {
		return nil, errors.New("a cache answered for it")
	}
	return resp, nil
}

// readSlice reads from a daemon, which answers with a Bao slice.
func (s *session) readSlice(w io.Writer, id mesh.ItemID, size uint64, r content.Range) error {
	resp, err := s.read(content.AppendRead(make([]byte, 0, 128), id, r), "") //nolint:bodyclose // closing would drain it; hangUp drops the socket
	if err != nil {
		return err
	}
	s.damaged = resp.StatusCode == http.StatusGone
	if s.unnamedMissing(resp) {
		if s.damaged {
			return ErrUnnamedDamage
		}
		return fmt.Errorf("status %d: %w", resp.StatusCode, ErrUnnamedMissing)
	}
	if resp.StatusCode == http.StatusConflict && s.fetcher.testing {
		return ErrDisowned
	}
	if paused := pausedBy(resp); paused != nil {
		return paused
	}
	if resp.StatusCode != http.StatusOK {
		return refusal(resp, http.StatusOK, s.speaksFor(resp.Header, id))
	}
	body := s.body(resp, content.SliceSize(size, r))
	var stated [8]byte
	if _, err := io.ReadFull(body, stated[:]); err != nil {
		return fmt.Errorf("%w, or stops early: %w", errOtherPage, err)
	}
	// A slice starts with the size of the stored item, which fixes its own length.
	if stored := binary.LittleEndian.Uint64(stated[:]); stored > content.MaxSize ||
		resp.ContentLength >= 0 && uint64(resp.ContentLength) != content.SliceSize(stored, r) {
		return errOtherPage
	}
	slice := io.MultiReader(bytes.NewReader(stated[:]), body)
	if r.Length > downloadBuffer {
		slice = bufio.NewReaderSize(slice, downloadBuffer)
	}
	return content.ReadSlice(w, slice, id, size, r)
}

// speaksFor reports whether a daemon's refusal is about the item, and is not known to be another provider's.
func (s *session) speaksFor(header http.Header, id mesh.ItemID) bool {
	key := header.Get(content.KeyHeader)
	return header.Get(content.MissingHeader) == id.String() && (key == "" || s.key == keys.SignKey{} || key == hex.EncodeToString(s.key[:]))
}

// unnamedMissing reports whether an answer has a daemon's status and text for a lost copy, and not its header.
func (s *session) unnamedMissing(resp *http.Response) bool {
	if resp.StatusCode != http.StatusNotFound && resp.StatusCode != http.StatusGone || resp.Header.Get(content.MissingHeader) != "" {
		return false
	}
	const limit = 32 // more than either text has
	text, _ := io.ReadAll(io.LimitReader(s.body(resp, limit), limit))
	return string(text) == content.MissingText+"\n" || string(text) == content.DamagedText+"\n"
}

// readStock reads from a plain web server, and builds the proof on this side.
// Each request has a single range, because S3 takes no more.
func (s *session) readStock(w io.Writer, id mesh.ItemID, size uint64, r content.Range) error {
	tree := stockFile{session: s, path: "/" + content.TreePath(id), size: content.TreeSize(size)}
	data := stockFile{session: s, path: "/" + content.ItemPath(id), size: size}
	item, err := content.Remote(size, r, tree.open, data.open)
	if err == nil {
		err = item.Copy(w, id, r)
	}
	if (tree.unsized || data.unsized) && OutcomeOf(err) == mesh.BadData {
		return fmt.Errorf("%w: %s", errOtherPage, err.Error())
	}
	return err
}

// stockFile reads a range of a file of a known size. A server may send less
// than was asked for (RFC 9110, 15.3.7), and is then asked for the rest.
type stockFile struct {
	*session
	path string
	size uint64

	at, partEnd, end uint64
	part             io.Reader // has the bytes from at to partEnd
	unsized          bool      // an answer gave no length, so nothing showed it to be this file
}

// open is a content.Opener.
func (f *stockFile) open(offset, length uint64) (io.Reader, error) {
	f.at, f.end = offset, offset+length
	return f, f.ask()
}

func (f *stockFile) Read(p []byte) (int, error) {
	if f.at == f.end {
		return 0, io.EOF
	}
	if f.at == f.partEnd {
		if err := f.ask(); err != nil {
			return 0, err
		}
	}
	n, err := f.part.Read(p[:min(uint64(len(p)), f.partEnd-f.at)])
	if f.at += uint64(n); f.at == f.partEnd {
		err = nil
	}
	return n, err
}

// ask requests what is left of the range.
func (f *stockFile) ask() error {
	header := "Accept-Encoding: identity\r\n" // without it, a server may compress
	if f.size > 0 {                           // an empty file has no range
		header += fmt.Sprintf("Range: bytes=%d-%d\r\n", f.at, f.end-1)
	}
	resp, err := f.read([]byte(f.path), header) //nolint:bodyclose // as in readSlice
	if err != nil {
		return err
	}
	f.partEnd = f.end
	switch {
	case resp.StatusCode == http.StatusPartialContent:
		if f.partEnd, err = f.endOf(resp.Header); err != nil {
			return err
		}
	case resp.StatusCode == http.StatusOK && f.end-f.at == f.size: // servers differ on a range that is the whole
		f.unsized = resp.ContentLength < 0
	default:
		return refusal(resp, http.StatusPartialContent, true) // a stock server has no other way to say it
	}
	if resp.ContentLength >= 0 && uint64(resp.ContentLength) != f.partEnd-f.at {
		return fmt.Errorf("%w: it has %d bytes, want %d", errOtherPage, resp.ContentLength, f.partEnd-f.at)
	}
	f.part = f.body(resp, f.partEnd-f.at)
	return nil
}

// endOf returns where the bytes of a partial answer end.
func (f *stockFile) endOf(header http.Header) (uint64, error) {
	var first, last, total uint64
	stated := header.Get("Content-Range")
	fields, _ := fmt.Sscanf(stated, "bytes %d-%d/%d", &first, &last, &total) // the total may be "*"
	switch {
	case stated == "":
		return f.end, nil
	case fields == 3 && total != f.size && strings.HasPrefix(header.Get("Content-Type"), "text/html"):
		return 0, errOtherPage
	case fields == 3 && (total < f.end || total != f.size && !f.salvage):
		return 0, fmt.Errorf("%w: the file has %d bytes, want %d", content.ErrMismatch, total, f.size)
	case fields < 2 || first != f.at || last >= f.end || last+1 < min(f.end, f.at+leastPart):
		return 0, fmt.Errorf("the answer has the range %.50q, want bytes %d-%d", stated, f.at, f.end-1)
	}
	return last + 1, nil
}

// refusal returns the error for a status other than the one wanted. A status that
// means "missing" is ErrMissing only if the answer counts as the provider's own.
func refusal(resp *http.Response, want int, own bool) error {
	status := resp.StatusCode
	if status == http.StatusServiceUnavailable && resp.Header.Get(content.NoStoreHeader) != "" {
		return fmt.Errorf("%w (status %d)", content.ErrNoStore, status)
	}
	switch status {
	case http.StatusNotFound, http.StatusGone, http.StatusRequestedRangeNotSatisfiable:
		if own {
			return fmt.Errorf("%w (status %d)", ErrMissing, status)
		}
		return fmt.Errorf("status %d that is not from the provider's own daemon, %w", status, errDenied)
	case http.StatusForbidden:
		return fmt.Errorf("status 403 Forbidden, %w", errDenied)
	case http.StatusTooManyRequests:
		return fmt.Errorf("%w, want %d", ErrCapped, want)
	}
	return fmt.Errorf("status %d %s, want %d", status, http.StatusText(status), want)
}
