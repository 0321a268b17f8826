// Package knownrules has both ends of the question which rules a daemon, a relay or the reception knows.
package knownrules

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// Answer serves content.HealthPath.
func Answer(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set(content.RulesHeader, strconv.FormatUint(rules.Newest, 10))
	fmt.Fprint(w, content.HealthAnswer)
}

// Ask returns the newest rules that the program at a base URL knows. That is 0 for
// an earlier release, which does not say. Any other answer, such as a proxy's, is an error.
func Ask(ctx context.Context, client *http.Client, url string) (uint64, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+content.HealthPath, nil)
	if err != nil {
		return 0, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, 100))
	switch stated := resp.Header.Get(content.RulesHeader); {
	case err != nil:
		return 0, err
	case stated != "":
		return strconv.ParseUint(stated, 10, 64)
	case string(body) == content.HealthAnswer, resp.StatusCode == http.StatusNotFound:
		return 0, nil
	}
	return 0, fmt.Errorf("it answered with status %d", resp.StatusCode)
}
