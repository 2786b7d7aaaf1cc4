VERSION ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo unknown)
BUILD = CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/shufflefair/shufflefair/internal/version.stamp=$(VERSION)"

# Many tests start clusters of real processes, so each package under test gets four cores to itself.
PACKAGES_AT_ONCE ?= $(shell echo $$(( ($$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) + 3) / 4 )))
# Most wait for half of their time, so even a small machine takes two. Not these, whose audits are void if it stalls.
AUDITED = ./internal/lab/runbench ./test/outside

SPARK_JAR = spark/target/shufflefair-spark.jar
HAVE_JAVA = command -v javac >/dev/null && command -v mvn >/dev/null && python3 -m pip --version >/dev/null 2>&1
NEED_JAVA = a JDK, Maven and pip; on Debian: apt-get install openjdk-17-jdk-headless maven python3-pip

.PHONY: build test lint test-go test-spark spark spark-demo release clean

build:
	$(BUILD) -o bin/shufflefair ./cmd/shufflefair

# The Spark tests mostly wait for the network, so with cores to spare they run beside the others.
test: lint
	$(MAKE) -j$(if $(filter 1 2 3,$(PACKAGES_AT_ONCE)),1,2) --output-sync=target test-go test-spark

lint:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on: $$unformatted"; exit 1; }
	go vet ./...
	go tool -modfile=tools/lint.mod staticcheck ./...

test-go:
	go test -race -p $(patsubst 1,2,$(PACKAGES_AT_ONCE)) -timeout 45m $$(go list ./... | grep -vxF "$$(go list $(AUDITED))")
	go test -race -p $(PACKAGES_AT_ONCE) -timeout 45m $(AUDITED)
	go test -timeout 45m ./internal/lab/sim

test-spark:
	@if $(HAVE_JAVA); then \
		$(MAKE) spark && SHUFFLEFAIR_SPARK_JAR=$(CURDIR)/$(SPARK_JAR) go test -count=1 -parallel 16 -timeout 60m -v ./internal/lab/spark; \
	else \
		echo "Skipping the Spark tests, which need $(NEED_JAVA)"; test -z "$$CI"; \
	fi

spark:
	@command -v mvn >/dev/null || { echo "The Spark plugin needs $(NEED_JAVA)"; exit 1; }
	mvn --batch-mode --no-transfer-progress --file spark/pom.xml package

spark-demo: build spark
	bin/shufflefair bench spark --jar $(SPARK_JAR)

release:
	for arch in amd64 arm64; do \
		GOOS=linux GOARCH=$$arch $(BUILD) -o dist/shufflefair-linux-$$arch ./cmd/shufflefair || exit 1; \
	done
	cd dist && sha256sum shufflefair-linux-* > SHA256SUMS

clean:
	rm -rf bin dist spark/target
