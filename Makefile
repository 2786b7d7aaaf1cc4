VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
BUILD = CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/shufflefair/shufflefair/internal/version.stamp=$(VERSION)"

# Many tests start clusters of real processes, so each package under test gets four cores to itself.
PACKAGES_AT_ONCE ?= $(shell echo $$(( ($$(getconf _NPROCESSORS_ONLN) + 3) / 4 )))

.PHONY: build test lint test-go release clean

build:
	$(BUILD) -o bin/shufflefair ./cmd/shufflefair

test: lint test-go

lint:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on: $$unformatted"; exit 1; }
	go vet ./...
	go tool -modfile=tools/lint.mod staticcheck ./...

test-go:
	go test -race -p $(PACKAGES_AT_ONCE) -timeout 20m ./...

release:
	for arch in amd64 arm64; do \
		GOOS=linux GOARCH=$$arch $(BUILD) -o dist/shufflefair-linux-$$arch ./cmd/shufflefair || exit 1; \
	done
	cd dist && sha256sum shufflefair-linux-* > SHA256SUMS

clean:
	rm -rf bin dist
