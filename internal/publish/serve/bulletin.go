package serve

import (
	"bytes"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const noBulletin = "this server has no bulletin yet"

// serveBulletin answers with the newest bulletin, or the range of it that was asked for.
func (d folder) serveBulletin(w http.ResponseWriter, r *http.Request) {
	newest := d.Bulletins.Newest()
	if newest.Bulletin == nil {
		refuse(w, http.StatusNotFound, noBulletin)
		return
	}
	// Three in four of all requests are for the front, so those skip the general code.
	text, isFront := strings.CutPrefix(r.Header.Get("Range"), "bytes=0-")
	last, err := strconv.ParseUint(text, 10, 16)
	if !isFront || err != nil || r.Header["If-Range"] != nil {
		serveContent(w, r, bytes.NewReader(newest.Encoded), briefly)
		return
	}
	front, h := newest.Encoded[:min(int(last)+1, len(newest.Encoded))], w.Header()
	h["Content-Range"] = []string{"bytes 0-" + strconv.Itoa(len(front)-1) + "/" + strconv.Itoa(len(newest.Encoded))}
	sendStatus(w, http.StatusPartialContent, briefly, front)
}

// serveSuspensions proves what the newest bulletin says of the providers in the query.
func (d folder) serveSuspensions(w http.ResponseWriter, r *http.Request) {
	providers, err := parseProviders(r.URL.Query().Get("providers"))
	if err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	newest := d.Bulletins.Newest().Bulletin
	if newest == nil {
		refuse(w, http.StatusNotFound, noBulletin)
		return
	}
	proof, err := newest.Prove(providers)
	if err != nil {
		refuseFor(w, err)
		return
	}
	send(w, briefly, proof)
}

func parseProviders(text string) (providers []mesh.ProviderID, err error) {
	for field := range strings.SplitSeq(text, ",") {
		id, err := strconv.ParseUint(field, 10, 32)
		if err != nil || len(providers) == bulletin.MaxAsked {
			return nil, fmt.Errorf("providers must be 1 to %d providers' numbers, with commas between them", bulletin.MaxAsked)
		}
		providers = append(providers, mesh.ProviderID(id))
	}
	return providers, nil
}
