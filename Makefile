GOLANGCI_LINT_VERSION := 2.15.0
BUF_VERSION := 1.75.0
NFPM_VERSION := 2.48.0
DIST_DIRECTORY ?= dist

# $(call find_tool,NAME,VERSION,PACKAGE) is the installed tool if it has that version, or else `go run`.
find_tool = $(if $(findstring $(2),$(shell $(1) --version 2>/dev/null)),$(1),go run $(3)@v$(2))
GOLANGCI_LINT = $(call find_tool,golangci-lint,$(GOLANGCI_LINT_VERSION),github.com/golangci/golangci-lint/v2/cmd/golangci-lint)
BUF = $(call find_tool,buf,$(BUF_VERSION),github.com/bufbuild/buf/cmd/buf)

# A test under test/ runs about 23 processes and may check time bounds, so few run at once.
CORE_COUNT := $(shell nproc)
CLUSTER_PACKAGE_COUNT ?= $(shell expr 1 + $(CORE_COUNT) / 12)
CLUSTER_JOB_COUNT ?= $(shell expr 1 + $(CORE_COUNT) / 16)
CLUSTER_TEST_COUNT ?= $(shell expr 2 + $(CORE_COUNT) / 5)
SCRIPT_COUNT ?= $(shell expr 1 + $(CORE_COUNT) / 2)

.PHONY: build build-tests test test-unit test-sequential test-race test-cluster test-other-packages
.PHONY: test-cases test-open-bugs test-fixed-bugs lint generate dist clean

build:
	CGO_ENABLED=0 go build -o bin/shotfs ./cmd/shotfs

# -count=1: the test cache does not track the source of the binary that cluster tests run.
test: test-unit test-cluster test-cases

# These packages start no goroutine, and the race detector makes their tests ten times slower.
SEQUENTIAL_PACKAGES := /internal/(meta/namespace|devtools/simulation)$$
# By default the race detector maps new shadow memory for each allocation over 32 KiB, and each of its
# pages then costs two faults and an interrupt of all cores. With this threshold it clears the memory instead.
RACE_TEST := GORACE="clear_shadow_mmap_threshold=33554432 $$GORACE" go test -count=1 -race -parallel $(CLUSTER_TEST_COUNT)

test-unit: test-sequential test-race

test-sequential:
	go test -count=1 $$(go list ./... | grep -E '$(SEQUENTIAL_PACKAGES)')

# internal/volume runs alone: it checks time bounds, and needs many cores under the race detector.
test-race:
	$(RACE_TEST) $$(go list ./... | grep -Ev '/shotfs/test/|/internal/volume$$|$(SEQUENTIAL_PACKAGES)')
	$(RACE_TEST) ./internal/volume

# The file system tests mostly wait for round trips, so they run in three parts beside the other packages.
FILESYSTEM_PARTS := test-filesystem-A-C test-filesystem-D-O test-filesystem-P-Z
CLUSTER_TEST := go test -count=1 -timeout=30m -parallel $(CLUSTER_TEST_COUNT)

test-cluster:
	$(MAKE) --keep-going --jobs $(CLUSTER_JOB_COUNT) test-other-packages $(FILESYSTEM_PARTS)

test-other-packages:
	$(CLUSTER_TEST) -p $(CLUSTER_PACKAGE_COUNT) $$(go list ./test/... | grep -Ev '/(filesystem|cases)$$')

$(FILESYSTEM_PARTS): test-filesystem-%:
	$(CLUSTER_TEST) -run '^Test[$*]' ./test/filesystem

# Without a package argument, go test prints the counts of expected failures.
SCRIPT_TEST := go test -C test/cases -count=1 -timeout=0 -parallel $(SCRIPT_COUNT)

test-cases: test-open-bugs test-fixed-bugs

test-open-bugs:
	$(SCRIPT_TEST) -skip TestScriptsOfFixedBugs

test-fixed-bugs:
	$(SCRIPT_TEST) -run TestScriptsOfFixedBugs

# Fills the build cache, so that no compiler runs beside a test that checks time bounds.
build-tests:
	nice go test -exec true ./test/... >/dev/null
	nice go test -exec true -race ./client/... ./internal/... >/dev/null
	nice $(MAKE) dist DIST_DIRECTORY=bin/dist

lint:
	go vet ./...
	go vet -tags failpoints ./...
	$(GOLANGCI_LINT) run ./...
	$(GOLANGCI_LINT) run --build-tags failpoints ./...

generate:
	$(BUF) generate

dist:
	packaging/build.sh $(DIST_DIRECTORY) go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v$(NFPM_VERSION)

clean:
	rm -rf bin dist
