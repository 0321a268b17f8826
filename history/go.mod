module github.com/auditmesh/auditmesh/history

go 1.26.8

require (
	github.com/cloudflare/circl v1.6.5
	github.com/zeebo/blake3 v0.3.0
	go.yaml.in/yaml/v3 v3.0.6
	golang.org/x/sync v0.25.0
	golang.org/x/sys v0.51.0
)

require golang.org/x/crypto v0.54.0 // indirect
