package crowd

import "math"

// affordable sets no limit, since a process may have millions of handles.
func affordable() int { return math.MaxInt }
