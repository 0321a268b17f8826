package reach

import (
	"crypto/sha256"
	"hash"
	"io"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// serveSigned answers a request, and signs the answer together with what it has read of the request.
func serveSigned(w http.ResponseWriter, r *http.Request, routes http.Handler, secret *keys.Secret, path string) {
	body := &hashedBody{ReadCloser: r.Body, hash: sha256.New()}
	r.Body = body
	signer := &signingWriter{ResponseWriter: w, secret: secret, request: body, answer: relayed.Answer{
		Method: r.Method, Path: path, Query: r.URL.RawQuery, RequestHeader: r.Header, RequestLength: r.ContentLength, Header: w.Header(),
	}}
	routes.ServeHTTP(signer, r)
	signer.WriteHeader(http.StatusOK)
	if !signer.answer.ProvesItself() {
		signer.send()
	}
}

type hashedBody struct {
	io.ReadCloser
	hash   hash.Hash
	broken bool
}

func (b *hashedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.hash.Write(p[:n])
	b.broken = b.broken || err != nil && err != io.EOF
	return n, err
}

// signingWriter holds an answer back until it is whole, unless its body proves itself.
type signingWriter struct {
	http.ResponseWriter
	secret  *keys.Secret
	request *hashedBody
	answer  relayed.Answer
}

func (w *signingWriter) WriteHeader(status int) {
	if w.answer.Status != 0 || status < http.StatusOK {
		return
	}
	if w.answer.Status = status; w.answer.ProvesItself() {
		w.send()
	}
}

func (w *signingWriter) Write(p []byte) (int, error) {
	switch w.WriteHeader(http.StatusOK); {
	case w.answer.ProvesItself():
		return w.ResponseWriter.Write(p)
	case len(w.answer.Body)+len(p) > relayed.MaxAnswer:
		return 0, http.ErrContentLength
	case w.answer.Method != http.MethodHead:
		w.answer.Body = append(w.answer.Body, p...)
	}
	return len(p), nil
}

// send signs no answer to a request that broke off. A relay can cause that, and the caller should then try another.
func (w *signingWriter) send() {
	if w.answer.Status == http.StatusInsufficientStorage { // it holds for any body, and the caller cannot know how much was read
		w.request.hash.Reset()
	}
	if !w.request.broken {
		w.answer.RequestBody = mesh.Hash(w.request.hash.Sum(nil))
		w.answer.Sign(w.secret)
	}
	w.ResponseWriter.WriteHeader(w.answer.Status)
	_, _ = w.ResponseWriter.Write(w.answer.Body) // the caller has gone, or the status has no body
}

// FlushError and Unwrap are for http.ResponseController.
func (w *signingWriter) FlushError() error {
	if w.WriteHeader(http.StatusOK); !w.answer.ProvesItself() {
		return nil
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *signingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
