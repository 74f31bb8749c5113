GOLANGCI_LINT_VERSION := 2.15.0
BUF_VERSION := 1.75.0
NFPM_VERSION := 2.48.0
DIST_DIRECTORY ?= dist
# The oldest supported Python, with the linters and the build tools of the Python package. test/python prefers it to python3.
PYTHON_TOOLS := .python-tools
PYTHON_SOURCES := python examples/scheduler.py

# $(call find_tool,NAME,VERSION,PACKAGE) is the installed tool if it has that version, or else `go run`.
find_tool = $(if $(findstring $(2),$(shell $(1) --version 2>/dev/null)),$(1),go run $(3)@v$(2))
GOLANGCI_LINT = $(call find_tool,golangci-lint,$(GOLANGCI_LINT_VERSION),github.com/golangci/golangci-lint/v2/cmd/golangci-lint)
BUF = $(call find_tool,buf,$(BUF_VERSION),github.com/bufbuild/buf/cmd/buf)

# See docs/testing.md. LOAD is the percentage of the cores that the tests may use, and RUN a regular expression for their names.
COUNT ?= 20
RUN_TESTS = go run ./test/runner $(if $(LOAD),-load $(LOAD)) -run '$(value RUN)' $(TEST_FLAGS)

.PHONY: build test test-quick test-repeat test-list update-test-costs lint lint-python generate dist clean

build:
	CGO_ENABLED=0 go build -o bin/shotfs ./cmd/shotfs

test:
	$(RUN_TESTS)

test-quick:
	$(RUN_TESTS) -quick

test-repeat:
	$(RUN_TESTS) -count $(COUNT)

test-list:
	$(RUN_TESTS) -list

update-test-costs:
	cp bin/test/costs.txt test/runner/costs.txt

$(PYTHON_TOOLS):
	micromamba create --quiet --yes --prefix $(CURDIR)/$@ --override-channels --channel conda-forge python=3.9 ruff=0.16 mypy=1.17 pip setuptools wheel

lint-python: $(PYTHON_TOOLS)
	$(PYTHON_TOOLS)/bin/ruff check --no-cache --config python/pyproject.toml $(PYTHON_SOURCES)
	$(PYTHON_TOOLS)/bin/ruff format --no-cache --config python/pyproject.toml --check $(PYTHON_SOURCES)
	$(PYTHON_TOOLS)/bin/mypy --cache-dir /dev/null --config-file python/pyproject.toml python/src examples/scheduler.py

lint: lint-python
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
