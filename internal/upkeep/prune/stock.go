package prune

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

// servesAnotherFile returns nil only if a stock server shows that its file is not the copy that is set aside.
//
// A successful read does not show that, since a server that keeps files open goes on serving a renamed one.
// But one file has one time of modification, under any name or link. So the server must report another time.
func (p *Run) servesAnotherFile(ctx context.Context, server string, id client.ItemID) error {
	ours, err := p.store.ModifiedAside(id)
	if err != nil {
		return err
	}
	theirs, err := p.lastModified(ctx, server, id)
	if err == nil && theirs.Sub(ours).Abs() <= time.Second { // HTTP has only whole seconds
		return errors.New("its file has the same time of modification; if it is another file, `touch` that one")
	}
	return err
}

// lastModified asks a stock server, past any cache, when its file of an item was modified.
func (p *Run) lastModified(ctx context.Context, server string, id client.ItemID) (time.Time, error) {
	url := fmt.Sprintf("%s/%s?offset=%d", strings.TrimSuffix(server, "/"), content.ItemPath(id), rand.Uint64())
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return time.Time{}, err
	}
	request.Close = true
	request.Header.Set("Cache-Control", "no-cache")
	answer, err := p.fetcher.HTTPClient().Do(request)
	if err != nil {
		return time.Time{}, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return time.Time{}, fmt.Errorf("it answered HEAD with status %d", answer.StatusCode)
	}
	// A server that does not know the time may send that of its answer.
	modified, errModified := http.ParseTime(answer.Header.Get("Last-Modified"))
	sent, errSent := http.ParseTime(answer.Header.Get("Date"))
	if errModified != nil || errSent != nil || sent.Sub(modified) <= time.Second {
		return time.Time{}, errors.New("it does not say when its file was modified")
	}
	return modified, nil
}
