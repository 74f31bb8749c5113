GOLANGCI_LINT_VERSION := 2.15.0
BUF_VERSION := 1.75.0

# $(call find_tool,NAME,VERSION,PACKAGE) is the installed tool if it has that version, or else `go run`.
find_tool = $(if $(findstring $(2),$(shell $(1) --version 2>/dev/null)),$(1),go run $(3)@v$(2))
GOLANGCI_LINT = $(call find_tool,golangci-lint,$(GOLANGCI_LINT_VERSION),github.com/golangci/golangci-lint/v2/cmd/golangci-lint)
BUF = $(call find_tool,buf,$(BUF_VERSION),github.com/bufbuild/buf/cmd/buf)

.PHONY: build test lint generate dist clean

build:
	go build -o bin/shotfs ./cmd/shotfs

# -count=1: the test cache does not track the source of the binary that cluster tests run.
test:
	go test -count=1 -timeout=12m ./...

lint:
	go vet ./...
	$(GOLANGCI_LINT) run ./...

generate:
	$(BUF) generate

dist:
	packaging/build.sh dist

clean:
	rm -rf bin dist
