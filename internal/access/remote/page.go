package remote

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

var errPage = errors.New("it sent a web page, and not a file")

// sniffBytes is how much http.DetectContentType looks at.
const sniffBytes = 512

// isPage reports whether an answer is a web page, which some sites give for any path that they lack.
func isPage(answer []byte) bool {
	return strings.HasPrefix(http.DetectContentType(bytes.TrimPrefix(answer, []byte("\uFEFF"))), "text/html")
}

// isPage consumes nothing. Some servers give the type of a page to any file, so the body must agree.
func (r *response) isPage() bool {
	if !strings.HasPrefix(r.Header.Get("Content-Type"), "text/html") {
		return false
	}
	body := bufio.NewReader(r.Body)
	r.Body = struct {
		io.Reader
		io.Closer
	}{body, r.Body}
	start, _ := body.Peek(sniffBytes) // a page may be shorter, and a file cut short does not verify
	return isPage(start)
}

func (s Server) servesLatest(ctx context.Context) bool {
	latest, err := s.Get(ctx, layout.Latest, verdict.MaxHeadBytes)
	if err == nil {
		_, err = verdict.DecodeHead(latest)
	}
	return err == nil
}
