# `make test` installs what the tests need, then runs them all.

TOOLS := $(CURDIR)/.tools
export PATH := $(TOOLS)/bin:$(PATH)
LINTER := $(TOOLS)/bin/golangci-lint
NODE_MODULES := web/node_modules/.package-lock.json
GO_TEST := go test -count 1 -timeout 40m
# How many suites run at once: one for every eight cores.
LANES ?= $(shell echo $$((($$(nproc 2>/dev/null || sysctl -n hw.ncpu) + 7) / 8)))

VERSION ?= $(shell git describe --tags --always --dirty)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
DIST ?= dist

.PHONY: build release page quick test unit web evidence e2e scenarios bench soak known-bugs lint tidy tools

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/... ./history

release:
	scripts/release.sh "$(VERSION)" "$(DIST)" $(PLATFORMS)

# Rebuilds the explorer page that the binary embeds, after a change in web/.
page: $(NODE_MODULES)
	cd web && npm run build

# The check before each commit. It needs only Go, and tests again only what has changed.
quick:
	go vet -trimpath -tags e2e ./...
	scripts/test-units.sh -trimpath -short

# What has no clock runs side by side. The rest follows in turn.
test: tools $(NODE_MODULES)
	$(MAKE) -j $(LANES) web evidence
	$(MAKE) unit
	$(MAKE) e2e
	$(MAKE) scenarios

unit:
	scripts/test-units.sh -count 1 -race

web: $(NODE_MODULES)
	cd web && npm test

# The simulation's 2,000 seeds, and the model check.
evidence: tools
	$(GO_TEST) -tags e2e -v ./e2e/evidence

e2e: tools $(NODE_MODULES)
	$(GO_TEST) -tags e2e -p $(LANES) $$(go list -tags e2e ./e2e/... | grep -Ev '/(evidence|history|scenarios)$$')

# These keep real time and need the machine to themselves.
scenarios: tools
	$(GO_TEST) -tags e2e -p 1 -v ./e2e/scenarios ./e2e/history

bench:
	go test -tags e2e -count 1 -v ./bench

soak:
	go test -tags e2e -count 1 -v -timeout 30m -run FiveHundredEpochs ./e2e/daemon

# The tests of the README's known issues. Each is skipped while its bug shows.
known-bugs: tools
	$(GO_TEST) -tags e2e -v -run '^TestKnownBug' ./...

tools:
	scripts/install-test-tools.sh $(TOOLS)

lint: $(LINTER) $(NODE_MODULES)
	go mod tidy -diff
	go vet -tags e2e ./...
	$(LINTER) run
	cd web && npm run lint

tidy:
	go mod tidy

$(NODE_MODULES): web/package-lock.json
	cd web && npm ci --ignore-scripts

$(LINTER):
	GOBIN=$(TOOLS)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
