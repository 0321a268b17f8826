package docket_test

import (
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/score"
)

// The tests inside the package cannot import the rules, which import it.
func init() { docket.Settle = score.Settle }
