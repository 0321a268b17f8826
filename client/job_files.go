package client

import (
	"github.com/auditmesh/auditmesh/internal/job/bundle"
)

type (
	// JobFile goes into a job, or comes out of one. It has Data, or else is a stored item with its size.
	JobFile = bundle.File
	// JobFiles are what jobs see under /in. Share them among the jobs of a batch, so that they are hashed once.
	JobFiles = bundle.Files
)

// NewJobFiles checks and hashes files, and refuses one that holds a secret key. Their Data must not change afterwards. It becomes
// public: auditors and providers serve it to anyone who has seen the job's record.
func NewJobFiles(files ...JobFile) (*JobFiles, error) { return bundle.New(files...) }

// SaveJobFiles puts files into dir, which must be new or empty. After an error it has none of them.
func SaveJobFiles(dir string, files []JobFile) error { return bundle.Save(dir, files) }
