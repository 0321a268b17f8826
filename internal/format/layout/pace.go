package layout

import "time"

// An auditor gives whoever uploads to it UploadPatience for each UploadStep bytes.
// That is the pace below which a read from a provider fails too.
const (
	UploadPatience = 10 * time.Second
	UploadStep     = 32 << 10
)
