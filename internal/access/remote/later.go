package remote

import (
	"cmp"
	"encoding/hex"
	"net/http"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// laterHeader goes with the latest head. Each value is, in hex, the certificate of a later verdict that the auditor lacks.
	laterHeader = "Auditmesh-Later-Certificate"
	// maxLater is how many of them are read from one answer.
	maxLater = 8
)

// AddLater adds the certificates of later verdicts to an answer that has the latest head.
func AddLater(header http.Header, certificates []*verdict.Certificate) {
	for _, c := range certificates {
		var encoded wire.Writer
		c.Write(&encoded)
		header.Add(laterHeader, hex.EncodeToString(encoded.Buf))
	}
}

// ReadingLater returns a copy of client that calls hear with each certificate that a server has sent by AddLater.
// They are not verified. source names the server, and the certificate's place in its answer.
func ReadingLater(client *http.Client, hear func(source string, c *verdict.Certificate)) *http.Client {
	reader := *client
	reader.Transport = laterReader{cmp.Or(client.Transport, http.DefaultTransport), hear}
	return &reader
}

type laterReader struct {
	next http.RoundTripper
	hear func(string, *verdict.Certificate)
}

func (l laterReader) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := l.next.RoundTrip(req)
	if err != nil || !strings.HasSuffix(req.URL.Path, "/"+layout.Latest) {
		return resp, err
	}
	values := resp.Header.Values(laterHeader)
	for i, value := range values[:min(len(values), maxLater)] {
		encoded, _ := hex.DecodeString(value) // a malformed one fails below, or when it is verified
		r := wire.NewReader("certificate", encoded)
		if c := verdict.ReadCertificate(r); r.Close() == nil {
			l.hear(req.URL.Host+req.URL.Path+"#"+strconv.Itoa(i), &c)
		}
	}
	return resp, nil
}
