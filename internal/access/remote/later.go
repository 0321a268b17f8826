package remote

import (
	"cmp"
	"encoding/hex"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// laterHeader goes with the latest head. Each value is, in hex, the certificate of a later verdict that the auditor lacks.
	laterHeader = "Auditmesh-Later-Certificate"
	// MaxCheckable is how many of them may be chosen for the Asker. They follow up to eight that everyone gets.
	MaxCheckable = 4
	// maxLater is how many of them are read from one answer.
	maxLater = 8 + MaxCheckable
	// askerHeader goes with an auditor's request for the latest head. It is an Asker, in hex.
	askerHeader = "Auditmesh-Known-Charters"
)

// Asker is an auditor's last verdict, and the hashes of the charters that it names for the two epochs after.
type Asker struct {
	Final       mesh.Epoch
	Next, After mesh.Hash
}

// CanCheck reports whether a certificate of an epoch, signed under a charter, is proof to the asker.
func (a Asker) CanCheck(e mesh.Epoch, charter mesh.Hash) bool {
	return e == a.Final+1 && charter == a.Next || e > a.Final+1 && charter == a.After
}

// ReadAsker returns what AskingAs has added to a request, if anything.
func ReadAsker(header http.Header) (a Asker, ok bool) {
	encoded, _ := hex.DecodeString(header.Get(askerHeader)) // a malformed one is too short
	if len(encoded) == 0 {
		return Asker{}, false
	}
	r := wire.NewReader(askerHeader, encoded)
	a.Final = mesh.Epoch(r.Uint())
	r.Fixed(a.Next[:])
	r.Fixed(a.After[:])
	return a, r.Close() == nil
}

func (a Asker) addTo(header http.Header) {
	var w wire.Writer
	w.Uint(uint64(a.Final))
	w.Fixed(a.Next[:])
	w.Fixed(a.After[:])
	header.Set(askerHeader, hex.EncodeToString(w.Buf))
}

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
	return HearingLatest(client, func(from *url.URL, header http.Header) {
		values := header.Values(laterHeader)
		for i, value := range values[:min(len(values), maxLater)] {
			encoded, _ := hex.DecodeString(value) // a malformed one fails below, or when it is verified
			r := wire.NewReader("certificate", encoded)
			if c := verdict.ReadCertificate(r); r.Close() == nil {
				hear(from.Host+from.Path+"#"+strconv.Itoa(i), &c)
			}
		}
	})
}

// HearingLatest returns a copy of client that calls hear with the header of each answer about the latest head.
func HearingLatest(client *http.Client, hear func(from *url.URL, header http.Header)) *http.Client {
	hearing := *client
	hearing.Transport = latestListener{cmp.Or(client.Transport, http.DefaultTransport), hear}
	return &hearing
}

type latestListener struct {
	next http.RoundTripper
	hear func(*url.URL, http.Header)
}

func (l latestListener) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := l.next.RoundTrip(req)
	if err == nil && asksForLatest(req) {
		l.hear(req.URL, resp.Header)
	}
	return resp, err
}

func asksForLatest(req *http.Request) bool { return strings.HasSuffix(req.URL.Path, "/"+layout.Latest) }

// AskingAs returns a copy of client that adds an Asker to each request for the latest head.
func AskingAs(client *http.Client, asker func() Asker) *http.Client {
	asking := *client
	asking.Transport = askingAs{cmp.Or(client.Transport, http.DefaultTransport), asker}
	return &asking
}

type askingAs struct {
	next  http.RoundTripper
	asker func() Asker
}

func (a askingAs) RoundTrip(req *http.Request) (*http.Response, error) {
	if asksForLatest(req) {
		req = req.Clone(req.Context())
		a.asker().addTo(req.Header)
	}
	return a.next.RoundTrip(req)
}
