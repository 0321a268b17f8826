module github.com/auditmesh/auditmesh/experiments/folds

go 1.26.8

require (
	github.com/klauspost/reedsolomon v1.15.1
	github.com/zeebo/blake3 v0.3.0
	lukechampine.com/blake3 v1.5.3
	storj.io/infectious v1.0.1
)

require (
	github.com/klauspost/cpuid/v2 v2.4.2 // indirect
	golang.org/x/sys v0.41.0 // indirect
)
