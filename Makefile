# VERSION, if it is given, replaces the release's number in `shufflefair version`.
VERSION ?=
BUILD = CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/shufflefair/shufflefair/internal/ops/version.stamp=$(VERSION)"

CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# lint vets the code, so the tests need not do that again.
GO_TEST = go test -timeout 45m -vet=off
# A test of real processes waits for most of its time, so a core can carry several. But these packages' audits are void if
# the machine stalls, so they run after the others. They build the binary themselves, which Go's cache of results cannot see.
AUDITED = ./test/blackbox ./internal/lab/runbench
# Each audited cluster gets four cores.
CLUSTERS_AT_ONCE = $$((($(CORES) + 3) / 4))
# The slowest packages start first, so that none is left to run alone at the end.
SLOWEST = ./internal/agent/tunnel ./internal/agent/inplace ./internal/agent ./internal/ops/cli ./test/e2e ./internal/sched/host
ALL_BUT = $$(go list $(SLOWEST) ./... | grep -vxF "$$(go list $(1))")
# These have stages of their own.
STAGED = $(shell grep 'go test' test/stages | grep -oE ' \./[a-z][a-z0-9/]+')

SPARK_JAR = spark/target/shufflefair-spark.jar
FLINK_JAR = flink/target/shufflefair-flink.jar
HAVE_JAVA = command -v javac >/dev/null && command -v mvn >/dev/null && python3 -m pip --version >/dev/null 2>&1
NEED_JAVA = a JDK, Maven and pip; on Debian: apt-get install openjdk-17-jdk-headless maven python3-pip
SHA256SUM = $(if $(shell command -v sha256sum),sha256sum,shasum -a 256)

.PHONY: build lint lint-python lint-java check-generated test test-all test-long test-stress audit audit-short long-scenarios other-scenarios race-others fetch-spark test-spark spark fetch-engines test-engines soak flink spark-demo release release-binaries image test-kubernetes test-upgrade test-install clean

build:
	$(BUILD) -o bin/shufflefair ./cmd/shufflefair

# test leaves out the linters, the race detector, Spark and the tests that call testenv.Long. It needs only Go.
test:
	SHUFFLEFAIR_TEST_TIMED=skip $(GO_TEST) -short -p $$(($(CORES) / 2 + 2)) -parallel 4 $(call ALL_BUT,$(AUDITED))
	$(GO_TEST) -short -count=1 -p $(CLUSTERS_AT_ONCE) -parallel 4 $(AUDITED)

test-all: lint
	@$(MAKE) --no-print-directory test-long

# test-long runs the quick tests and the long ones. ONLY may be a regular expression, for the names of the stages to run.
test-long:
	go run ./tools/stages -only '$(ONLY)' test/stages

# test-stress is for a release: adversarial workloads, slow hosts and floods at full size, on real processes.
# It needs a quiet machine with at least 16 cores, and is not part of test-all.
test-stress:
	go test -count=1 -v -parallel $(CLUSTERS_AT_ONCE) -timeout 3h ./test/blackbox -long -strain
	go test -count=1 -v -timeout 1h ./test/e2e -run 'Floods|Replaced' -long

# audit checks the promises from outside: one run under random faults, and then the scripted stories. See test/audit/README.md.
# It needs root and seven cores to itself, and is not part of test-all. AUDIT_IN_PLACE=1 adds connections in place.
SEED ?= 1
audit:
	@status=0; test/audit/run . $(SEED) || status=$$?; AUDIT_STORY=all test/audit/run . 2 || status=$$?; exit $$status

# audit-short is a minute of it in place, for the long tests. Only a wrong byte, a wrong answer or a crash fails it.
audit-short:
	@if unshare --net --pid --fork --mount-proc true 2>/dev/null; then \
		AUDIT_ANSWERS_ONLY=1 AUDIT_IN_PLACE=1 AUDIT_MBPS=100 AUDIT_JOBS=0.3 AUDIT_CALM=0.5 test/audit/run . 2 45; \
	else echo "skipped: the outside audit needs root"; fi

lint:
	@unformatted=$$(gofmt -l .); test -z "$$unformatted" || { echo "run gofmt -w on: $$unformatted"; exit 1; }
	go vet ./...
	go tool -modfile=tools/lint.mod staticcheck ./...

# These need the tools that .ci/run installs.
lint-python:
	ruff check --no-cache .
	mypy --cache-dir /dev/null

# Maven compiles spark/src and flink/src with the compiler's lint as errors. Only these two files are older than that rule.
lint-java:
	@unlinted=$$(find . -name '*.java' ! -path './spark/src/*' ! -path './flink/src/*' ! -path '*/spark/testdata/Crowd.java' ! -path '*/spark/testdata/HelperThread.java'); \
		test -z "$$unlinted" || { echo "move to spark/src, where the compiler's lint sees them: $$unlinted"; exit 1; }

check-generated:
	tools/check-generated

# These two stages share the simulator's tests. Some single runs take minutes, and must not wait behind hundreds of short ones.
LONG_SCENARIOS = Harsh|UndeclaredUplink|RandomRuns|PromisesHold|On400Hosts|CreditQueues|SlowPathThatFills|CrowdOfUnitProbes|WhosePortIsCut|ThousandsOfStreams
long-scenarios:
	$(GO_TEST) -count=1 ./internal/lab/sim -run '$(LONG_SCENARIOS)'

other-scenarios:
	$(GO_TEST) -count=1 ./internal/lab/sim -skip '$(LONG_SCENARIOS)' -exec 'nice -n 15'

# race-others is the stage for every package that has none of its own.
race-others:
	$(GO_TEST) -count=1 -race -p $$(($(CORES) / 2 + 1)) -parallel 4 $(call ALL_BUT,$(STAGED))

# The tests of Spark fetch it before they do anything else.
fetch-spark:
	@if $(HAVE_JAVA); then SHUFFLEFAIR_SPARK_JAR=$(SPARK_JAR) $(GO_TEST) -list none ./internal/lab/spark; fi

test-spark:
	@if $(HAVE_JAVA); then \
		$(MAKE) spark && SHUFFLEFAIR_SPARK_JAR=$(CURDIR)/$(SPARK_JAR) go test -count=1 -parallel 16 -timeout 60m -vet=off ./internal/lab/spark; \
	else \
		echo "Skipping the Spark tests, which need $(NEED_JAVA)"; test -z "$$CI"; \
	fi

# test/engines runs Dask and Flink, which it fetches before it does anything else.
fetch-engines:
	@if $(HAVE_JAVA); then SHUFFLEFAIR_TEST_ENGINES=1 $(GO_TEST) -list none ./test/engines; fi

test-engines:
	@if $(HAVE_JAVA); then \
		$(MAKE) flink && SHUFFLEFAIR_TEST_ENGINES=1 $(GO_TEST) -count=1 -parallel 8 ./test/engines; \
	else \
		echo "Skipping the tests of Dask and Flink, which need $(NEED_JAVA)"; test -z "$$CI"; \
	fi

# soak compares the results of Dask, Flink and Spark with the stock engines' under random faults. It needs root and about an hour.
soak: spark flink
	SHUFFLEFAIR_TEST_ENGINES=1 go test -count=1 -v -timeout 3h -parallel 8 ./test/engines -run Soak -soak 200 -soak-seed $(SEED)
	SHUFFLEFAIR_SPARK_JAR=$(CURDIR)/$(SPARK_JAR) go test -count=1 -v -timeout 3h ./internal/lab/spark -run RandomFaults -havoc 10m -havoc-seed $(SEED)

spark flink:
	@command -v mvn >/dev/null || { echo "The jar needs $(NEED_JAVA)"; exit 1; }
	mvn --batch-mode --no-transfer-progress --file $@/pom.xml package

spark-demo: build spark
	bin/shufflefair bench spark --jar $(SPARK_JAR)

# release fills dist/ with the binaries, the jars for Spark and Flink, the Python package and their checksums.
release:
	@$(HAVE_JAVA) || { echo "A release needs $(NEED_JAVA). 'make release-binaries' needs only Go"; exit 1; }
	rm -rf dist
	$(MAKE) release-binaries spark flink
	cp $(SPARK_JAR) $(FLINK_JAR) dist/
	python3 -m pip wheel --quiet --no-deps --wheel-dir dist ./python
	cd dist && $(SHA256SUM) shufflefair* > SHA256SUMS

# test-upgrade takes a cluster from the last release to this checkout, under a running Spark application. Like test-install, it
# is for a release, and needs this clone's history. Only root runs its half in place.
RELEASED = 4a697af4
test-upgrade: build spark bin/$(RELEASED)
	SHUFFLEFAIR_RELEASED=$(CURDIR)/bin/$(RELEASED) SHUFFLEFAIR_BINARY=$(CURDIR)/bin/shufflefair SHUFFLEFAIR_SPARK_JAR=$(CURDIR)/$(SPARK_JAR) \
		$(GO_TEST) -count=1 -v ./internal/lab/spark -run Upgrade

bin/$(RELEASED):
	source=$$(mktemp -d) && trap 'rm -rf $$source' EXIT && git archive $(RELEASED) | tar -x -C $$source && \
		$(MAKE) -C $$source build VERSION= && mvn --batch-mode --quiet --file $$source/spark/pom.xml -Dmaven.test.skip package && \
		mkdir -p $@ && cp $$source/bin/shufflefair $$source/$(SPARK_JAR) $@

# test-install installs the last commit outside the checkout, from a release and from a git URL, and runs jobs with each.
test-install:
	test/releases/install.sh

release-binaries: $(addprefix release-binary-,linux-amd64 linux-arm64 darwin-amd64 darwin-arm64)

release-binary-%:
	GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*)) $(BUILD) -o dist/shufflefair-$* ./cmd/shufflefair

# image needs no container engine. deploy/README.md says how to push the file.
IMAGE ?= registry.example.com/shufflefair:$(or $(VERSION),0.4.0)
ARCH ?= $(shell go env GOARCH)
image:
	GOOS=linux GOARCH=$(ARCH) $(BUILD) -o dist/shufflefair-linux-$(ARCH) ./cmd/shufflefair
	go run ./tools/image dist/shufflefair-linux-$(ARCH) $(ARCH) $(IMAGE) > dist/shufflefair-image.tar

# test-kubernetes starts a real Kubernetes on this machine. It needs root, and is not part of test-all. See test/kubernetes/run.
test-kubernetes: build image spark fetch-spark
	IMAGE=$(IMAGE) test/kubernetes/run routed
	IMAGE=$(IMAGE) test/kubernetes/run vxlan

clean:
	rm -rf bin dist spark/target flink/target
