// Package layout names the published files. The same paths serve on disk, on
// an auditor's HTTP server and on a static mirror.
package layout

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Paths that take no argument. Of them only Latest and Bulletin change within a mesh.
const (
	Genesis  = "v1/genesis.json"
	Latest   = "v1/latest"
	Bulletin = "v1/bulletin"
	Epochs   = "v1/epochs"
	Charters = "v1/charters"
	Changes  = "v1/changes"
	Trees    = "v1/catalog"
	Holdings = "v1/holdings"
)

// Expired lists the headers of the verdicts that were dropped for their age. It only grows.
const Expired = "v1/expired"

// AuditorsMark is an empty file in the folder that an auditor publishes in. A mirror refuses such a folder.
const AuditorsMark = ".auditor"

// ProofHeader holds, in base64, the proof that a request for Latest asked for.
const ProofHeader = "Auditmesh-Proof"

// Epoch returns the folder of an epoch.
func Epoch(e mesh.Epoch) string { return Epochs + "/" + strconv.FormatUint(uint64(e), 10) }

// Head returns the path of a verdict's header and certificate.
func Head(e mesh.Epoch) string { return Epoch(e) + "/head" }

// Table returns the path of a whole verdict.
func Table(e mesh.Epoch) string { return Epoch(e) + "/table" }

// Inputs returns the path of an input set.
func Inputs(e mesh.Epoch) string { return Epoch(e) + "/inputs" }

// Proof returns the path at which live servers build proofs. It is not a file.
func Proof(e mesh.Epoch) string { return Epoch(e) + "/proof" }

// Charter returns the path of the charter with the given hash.
func Charter(hash mesh.Hash) string { return Charters + "/" + hash.String() }

// Change returns the path of one of the archive's signed changes.
func Change(seq uint64) string { return Changes + "/" + strconv.FormatUint(seq, 10) }

// KeptChanges is where an auditor says, by number, which changes it has no reason to give up for a rival. Mirrors lack it.
const KeptChanges = "v1/kept"

// KeptChange returns the path at which an auditor gives the root of such a change.
func KeptChange(seq uint64) string { return KeptChanges + "/" + strconv.FormatUint(seq, 10) }

// Tree returns the path of the catalog's tree file for a change.
func Tree(seq uint64) string { return Trees + "/" + strconv.FormatUint(seq, 10) }

// Listing returns where a live server has a provider's placements in one
// version of the catalog, from the given one on.
func Listing(seq uint64, p mesh.ProviderID, first int) string {
	return fmt.Sprintf("%s/%d/%d?from=%d", Holdings, seq, p, first)
}

// Keys is where live servers say which provider has a key. It is not a folder.
const Keys = "v1/keys"

// Statements is where live servers prove what a provider earned. It is not a folder.
const Statements = "v1/statements"

// Statement returns the path of that proof for a range of epochs.
func Statement(p mesh.ProviderID, from, to mesh.Epoch) string {
	return fmt.Sprintf("%s/%d?from=%d&to=%d", Statements, p, from, to)
}

// Route is where live servers answer a question under their latest verdict, and add their bulletin. It is not a file.
const Route = "v1/route"

// Suspensions is where live servers prove what their bulletin says. It is not a file.
const Suspensions = "v1/suspensions"

// Suspension returns the path of that proof for some providers.
func Suspension(providers []mesh.ProviderID) string {
	numbers := make([]string, len(providers))
	for i, p := range providers {
		numbers[i] = strconv.FormatUint(uint64(p), 10)
	}
	return Suspensions + "?providers=" + strings.Join(numbers, ",")
}
