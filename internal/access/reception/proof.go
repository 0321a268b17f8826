package reception

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	// ProofPath is where a daemon proves that it has its key.
	ProofPath = "/v1/proof"

	dialBackTime = 8 * time.Second
)

func proofDigest(nonce string) mesh.Hash { return mesh.Sum("request/proof", []byte(nonce)) }

// ProveKey returns a daemon's handler for ProofPath.
func ProveKey(secret *keys.Secret) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		signature := secret.Sign(proofDigest(r.URL.Query().Get("nonce")))
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(signature[:])
	}
}

// DialBack returns an error for each of a URL's ways that does not lead to a daemon with the key.
// A stranger chose them, so client must have the address guard.
func DialBack(ctx context.Context, client *http.Client, ways []string, key keys.SignKey) []error {
	ctx, cancel := context.WithTimeoutCause(ctx, dialBackTime, errors.New("nothing answers there"))
	defer cancel()
	failures := make([]error, len(ways))
	var dials sync.WaitGroup
	for i, way := range ways {
		dials.Go(func() {
			if err := askProof(ctx, client, way, key); err != nil {
				failures[i] = fmt.Errorf("the daemon cannot be reached at %s: %w", way, err)
			}
		})
	}
	dials.Wait()
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}

func askProof(ctx context.Context, client *http.Client, way string, key keys.SignKey) error {
	nonce := rand.Text()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(way, "/")+ProofPath+"?nonce="+nonce, nil)
	if err != nil {
		return err
	}
	req.Close = true
	resp, err := client.Do(req)
	if err != nil {
		return withoutURL(err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("the server there answers with status %d", resp.StatusCode)
	}
	var signature keys.Signature
	if _, err := io.ReadFull(resp.Body, signature[:]); err != nil || !key.Authenticates(proofDigest(nonce), signature) {
		return errors.New("the server there does not have this provider's key")
	}
	return nil
}

func withoutURL(err error) error {
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err
	}
	return err
}
