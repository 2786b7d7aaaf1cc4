# VERSION, if it is given, replaces the release's number in `shufflefair version`.
VERSION ?=
BUILD = CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/shufflefair/shufflefair/internal/ops/version.stamp=$(VERSION)"

# Many tests start clusters of real processes, so each package under test gets four cores to itself.
PACKAGES_AT_ONCE ?= $(shell echo $$(( ($$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) + 3) / 4 )))
# Most packages wait for half of their time, so even a small machine takes two at once. The exceptions are these, whose
# audits are void if the machine stalls.
AUDITED = ./test/blackbox ./internal/lab/runbench
# These attack clusters of the plain binary and time the outcome, so their long tests get cores of their own.
FAULTS = ./test/disks ./test/hostile ./test/members ./test/scale ./test/streams ./test/streams/shaped
# Some of this package's tests are timed. They run beside those attacks, and the others with everything else.
PARTLY_TIMED = ./internal/agent/inplace
UNAUDITED = $$(go list ./test/... ./... | grep -vxF "$$(go list $(AUDITED) $(FAULTS))")
# lint has vetted the code, so the tests need not do that again.
GO_TEST = go test -timeout 45m -vet=off
# The black-box audit builds the binary itself, so Go's cache of results cannot tell when it is out of date.
TEST_AUDITED = $(GO_TEST) -p $(PACKAGES_AT_ONCE) -count=1
TEST_UNAUDITED = SHUFFLEFAIR_TEST_TIMED=skip $(GO_TEST) -p $(patsubst 1,2,$(PACKAGES_AT_ONCE))
# Each test of a known bug adds a line to this file.
KNOWN_BUGS = $(CURDIR)/bin/known-bugs.txt
# Without the race detector, even two cores can carry four of a package's tests at once.
SHORT = -short $(if $(filter 1,$(PACKAGES_AT_ONCE)),-parallel 4)
# On a machine with over twelve cores, this runs two targets side by side.
MAKE_BOTH = $(MAKE) --no-print-directory --output-sync=target -j$(if $(filter 1 2 3,$(PACKAGES_AT_ONCE)),1,2)

SPARK_JAR = spark/target/shufflefair-spark.jar
HAVE_JAVA = command -v javac >/dev/null && command -v mvn >/dev/null && python3 -m pip --version >/dev/null 2>&1
NEED_JAVA = a JDK, Maven and pip; on Debian: apt-get install openjdk-17-jdk-headless maven python3-pip
SHA256SUM = $(if $(shell command -v sha256sum),sha256sum,shasum -a 256)

.PHONY: build lint test test-all test-long test-stress audit short-audited short-unaudited test-go test-faults test-spark spark spark-demo release release-binaries clean

build:
	$(BUILD) -o bin/shufflefair ./cmd/shufflefair

# test leaves out the race detector, Spark and the tests that call testenv.Long. It needs only Go.
test: lint
	@$(MAKE_BOTH) short-unaudited short-audited

# test-all is what CI runs.
test-all: test
	@$(MAKE) --no-print-directory test-long

# test-long is what test-all adds to test.
test-long: export SHUFFLEFAIR_TEST_KNOWN_BUGS = $(KNOWN_BUGS)
test-long:
	@mkdir -p bin && : > $(KNOWN_BUGS)
	@$(MAKE_BOTH) test-go test-spark
	@$(MAKE) --no-print-directory test-faults
	@sort -u $(KNOWN_BUGS)

# test-stress is for a release: adversarial workloads, slow hosts and floods at full size, on real processes.
# It needs a quiet machine with at least 16 cores, and is not part of test-all.
test-stress:
	go test -count=1 -v -parallel $(PACKAGES_AT_ONCE) -timeout 3h ./test/blackbox -long -strain
	go test -count=1 -v -timeout 1h ./test/e2e -run 'Floods|Replaced' -long

# audit checks the promises from outside: one run under random faults, and then the scripted stories. See test/audit/README.md.
# It needs seven cores to itself, and is not part of test-all. As root, AUDIT_IN_PLACE=1 adds connections in place.
SEED ?= 1
audit:
	@status=0; test/audit/run . $(SEED) || status=$$?; AUDIT_STORY=all test/audit/run . 2 || status=$$?; exit $$status

lint:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on: $$unformatted"; exit 1; }
	go vet ./...
	go tool -modfile=tools/lint.mod staticcheck ./...

short-unaudited:
	$(TEST_UNAUDITED) $(SHORT) $(UNAUDITED)

short-audited:
	$(TEST_AUDITED) $(SHORT) $(AUDITED)

# The simulator's scenarios are not built under the race detector, which would make them twenty times slower.
test-go:
	$(TEST_UNAUDITED) -count=1 -race $(UNAUDITED)
	$(TEST_AUDITED) -race $(AUDITED)
	$(GO_TEST) -count=1 ./internal/lab/sim

test-faults:
	SHUFFLEFAIR_TEST_TIMED=only tools/test-apart "$(GO_TEST) -count=1 -parallel 8" $(FAULTS) $(PARTLY_TIMED)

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

# release fills dist/ with the binaries, the Spark plugin, the Python package and their checksums.
release:
	@$(HAVE_JAVA) || { echo "A release needs $(NEED_JAVA). 'make release-binaries' needs only Go"; exit 1; }
	rm -rf dist
	$(MAKE) release-binaries spark
	cp $(SPARK_JAR) dist/
	python3 -m pip wheel --quiet --no-deps --wheel-dir dist ./python
	cd dist && $(SHA256SUM) shufflefair* > SHA256SUMS

release-binaries:
	for platform in linux-amd64 linux-arm64 darwin-amd64 darwin-arm64; do \
		GOOS=$${platform%-*} GOARCH=$${platform#*-} $(BUILD) -o dist/shufflefair-$$platform ./cmd/shufflefair || exit 1; \
	done

clean:
	rm -rf bin dist spark/target
