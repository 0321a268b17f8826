package route

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/statement"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// statementPatience is how many times the time to answer a daemon has for its statement, which gives way to challenges.
const statementPatience = 3

// Statement asks a provider's listed address which copies it does not serve in an epoch.
func (n *Network) Statement(ctx context.Context, meshID mesh.Hash, charter *mesh.Charter, listed *catalog.Provider, epoch mesh.Epoch) (statement.Statement, error) {
	ctx, cancel := context.WithTimeout(ctx, statementPatience*charter.Params.AnswerTime())
	defer cancel()
	question := statement.Ask(epoch)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(listed.URL, "/")+"/"+statement.Path+"?"+question.Query(), nil)
	if err != nil {
		return nil, err
	}
	client := n.Fetcher(charter.Params.AnswerTime()).HTTPClient()
	defer client.CloseIdleConnections()
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %d; a proxy must pass GET /%s on", response.StatusCode, statement.Path)
	}
	answer, err := io.ReadAll(io.LimitReader(response.Body, statement.MaxBytes))
	if err != nil {
		return nil, err
	}
	return statement.Open(answer, listed.ID, listed.Key, meshID, question)
}
