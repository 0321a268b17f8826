# `make test` installs what the tests need, then runs them all.

TOOLS := $(CURDIR)/.tools
export PATH := $(TOOLS)/bin:$(PATH)
LINTER := $(TOOLS)/bin/golangci-lint
NODE_MODULES := web/node_modules/.package-lock.json
GO_TEST := go test -count 1 -timeout 40m
# How many suites run at once: one for every eight cores.
LANES ?= $(shell echo $$((($$(nproc 2>/dev/null || sysctl -n hw.ncpu) + 7) / 8)))

VERSION ?= $(shell git describe --tags --always --dirty)
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64
DIST ?= dist
# What must compile for Windows, with its tests.
ON_WINDOWS := ./cmd/auditmesh ./client/... ./internal/system/... ./internal/provider \
	$(addprefix ./internal/provider/,folderstore bucketstore jobqueue) ./internal/job/modulecache

.PHONY: build python-runtime release page quick vet short test unit real-time web evidence compile-ahead e2e e2e-long e2e-others scenarios bench soak known-bugs lint tidy tools

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/... ./history

# CPython for jobs, from Debian's source. It takes about two minutes; docs/guides/jobs.md says what it needs.
python-runtime:
	scripts/python-runtime.sh dist/python-runtime

release:
	scripts/release.sh "$(VERSION)" "$(DIST)" $(PLATFORMS)

# Rebuilds the explorer page that the binary embeds, after a change in web/.
page: $(NODE_MODULES)
	cd web && npm run build

# The check before each commit. It needs only Go, and tests again only what has changed.
quick:
	$(MAKE) -j 2 vet short

vet:
	go vet -trimpath -tags e2e ./...
	GOOS=windows go vet -trimpath $(ON_WINDOWS)
	go test -trimpath -count 1 ./internal # Go's cache does not see the imports that this checks

short:
	scripts/test-units.sh -trimpath -short

# First the stages that have no clock run side by side, with any in ALSO. Those
# that keep real time follow, since they fail on a machine with no idle time.
test: tools $(NODE_MODULES)
	$(MAKE) -j $(LANES) $(ALSO) timed-unit timed-evidence timed-web timed-compile-ahead
	$(MAKE) timed-real-time
	$(MAKE) timed-e2e
	$(MAKE) timed-scenarios

# timed-STAGE runs a stage, and prints how long it took.
timed-%:
	@began=$$(date +%s); $(MAKE) $*; status=$$?; \
	echo "Stage $*: $$(($$(date +%s) - began)) s, exit status $$status"; exit $$status

unit:
	scripts/test-units.sh -trimpath -race -count 1 -skip '^TestInRealTime$$'

# A mesh in real time takes up to three cores.
real-time:
	$(GO_TEST) -race -parallel $$((2 * $(LANES))) -run '^TestInRealTime$$' ./internal/auditor

web: $(NODE_MODULES)
	cd web && nice npm test

# The simulation's 2,000 seeds, and the model check.
evidence: tools
	nice $(GO_TEST) -tags e2e -v ./e2e/evidence

compile-ahead:
	nice scripts/compile-ahead.sh $(PLATFORMS)

# These suites mostly wait for epochs, so the longest start first. See journal/decisions/ci-in-twenty-minutes.md.
# Go starts parallel tests in any order, so the longest one of e2e/archive gets a process of its own.
# Two that take over four cores each follow it in turn, once the suites' demos have ended.
LONG_TEST := ^TestCheatsAreCaughtAndLookAlikes
HEAVY_TESTS := ^TestAFolderGoesFromCopiesToStripes|^TestAWithdrawnFileIsServedByNobody
LONG_SUITES := ./e2e/upgrade ./e2e/archive ./e2e ./e2e/daemon ./e2e/install ./e2e/windows ./e2e/explorer
OTHER_SUITES = $(filter-out $(LONG_SUITES) ./e2e/evidence ./e2e/history ./e2e/scenarios, \
	$(shell go list -tags e2e ./e2e/... | sed 's|.*/auditmesh/|./|'))
# A compiler can take every core, and make the meshes beside it late. Those that the suites start get few, at a low priority.
E2E_TEST = GOFLAGS="$$(go env GOFLAGS) -toolexec=nice -p=$(LANES)" $(GO_TEST) -tags e2e

e2e: tools $(NODE_MODULES) compile-ahead
	$(MAKE) -k -j $(LANES) e2e-long e2e-others

e2e-long:
	$(E2E_TEST) -run '$(LONG_TEST)' ./e2e/archive
	$(E2E_TEST) -parallel 1 -run '$(HEAVY_TESTS)' ./e2e/archive

# By default Go would start a mesh for each core. Most take one core, and the demo's takes three.
e2e-others:
	$(E2E_TEST) -p $$((7 * $(LANES) / 4)) -parallel $$(((3 * $(LANES) + 1) / 2)) -skip '$(LONG_TEST)|$(HEAVY_TESTS)' $(LONG_SUITES) $(OTHER_SUITES)

# These keep real time. Small ones run side by side, as far as pace.Reserve finds cores for them.
scenarios: tools
	go build ./cmd/... ./history
	$(GO_TEST) -tags e2e -p $(LANES) -v ./e2e/scenarios ./e2e/history

bench:
	go test -tags e2e -count 1 -v ./bench

soak:
	go test -tags e2e -count 1 -v -timeout 30m -run FiveHundredEpochs ./e2e/daemon

# The tests of the known issues and of the limits in docs/concepts/guarantees.md. Each is skipped while its bug or limit shows.
known-bugs: tools
	$(GO_TEST) -tags e2e -v -run '^Test(KnownBug|Limit)' ./...

tools:
	scripts/install-test-tools.sh $(TOOLS)

lint: $(LINTER) $(NODE_MODULES)
	go mod tidy -diff
	go vet -tags e2e ./...
	GOOS=windows go vet -trimpath $(ON_WINDOWS)
	nice $(LINTER) run
	cd web && npm run lint

tidy:
	go mod tidy

$(NODE_MODULES): web/package-lock.json
	cd web && npm ci --ignore-scripts

$(LINTER):
	GOBIN=$(TOOLS)/bin go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
