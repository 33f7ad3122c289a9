# build, demo and test need only Go and make; test also uses curl, ps and tar.

# This lets in the code that works in vector lanes. A program still starts on a processor without them.
# The experiment's names change with each Go, so one that has not been tried builds the library's path.
VECTOR    := $(if $(filter go1.26% go1.27%,$(shell go env GOVERSION)),GOEXPERIMENT=simd)
GO_BUILD  := $(VECTOR) CGO_ENABLED=0 go build -trimpath
BUF       := go tool -modfile=tools/go.mod buf
LINT_TAG  := v2.15.0
LINT_DIR  := $(CURDIR)/.tools/golangci-lint-$(LINT_TAG)
VERSION   := $(shell sed -n 's/^const release = "\(.*\)"/\1/p' cli/version.go)
PLATFORMS := linux-amd64 linux-arm64 darwin-amd64 darwin-arm64
SHA256    := $(if $(shell command -v sha256sum),sha256sum,shasum -a 256)

# Property tests draw the same cases in every run, so that a result belongs to its commit. 0 draws fresh ones.
export RAPID_SEED ?= 1

YIELDING := -exec 'sh "$(CURDIR)/scripts/run-test.sh"'

# These packages run nodes and clients inside the test's own process, where a node that is 200 ms late counts as down.
# So they go first, and not beside the dozens of devnets that others start.
PUNCTUAL := ^harbor/(api|cli$$|client|internal/(budget|compatibility|crosschain/relay|host|lab/load|node|p2p|signer))
punctual := go list ./... | grep -E '$(PUNCTUAL)'

# Each of these starts devnets, up to one for each core, and all their nodes flush to one disk. So only two
# packages run at once, the longest first.
DEVNETS  := harbor/cmd/harbor-lab harbor/cli/usertest harbor/cmd/harbor harbor/examples
rest     := go list ./... | grep -Ev '$(PUNCTUAL)' | grep -Fxv $(DEVNETS:%=-e %)

.PHONY: build build-tests demo test test-punctual test-devnets test-rest race race-punctual race-rest race-vector vector modules planted witness model lint generate web web-check web-test dist clean

# bin/harbor and bin/harbor-lab.
build:
	$(GO_BUILD) -o bin/ ./cmd/...

# Fills the build cache, so that the compiler does not take every core just as the first tests run.
build-tests:
	$(VECTOR) go test -exec true $$($(punctual)) $(DEVNETS) >/dev/null
	go test -exec true -race $$($(punctual)) >/dev/null

# A devnet, a payment with its receipt, and a change of stake that the consumers follow.
demo: build
	@sh scripts/demo.sh

# No result is cached, since some tests build programs whose source the cache does not see.
test: test-punctual test-devnets test-rest
test-punctual test-rest: test-%:
	$(VECTOR) go test $(YIELDING) -count=1 -timeout 40m $$($($*))
test-devnets:
	$(VECTOR) go test -p 2 -count=1 -timeout 40m $(DEVNETS)

# The race detector needs a C compiler. -short leaves out the tests that start processes, and one of them follows.
# It makes vector code forty times slower, so all but race-vector run as a plain `go install` would.
# SERIAL packages start no goroutine, and their tests would take a quarter of the time.
SERIAL := /crosschain/(consumer|provider|transfer)$$|/witness/verdict$$|/sandbox/rewrite$$
race: race-punctual race-rest race-vector
race-punctual:
	go test -timeout 40m -race -short $$($(punctual))
race-rest:
	go test $(YIELDING) -timeout 40m -race -short $(DEVNETS) $$($(rest) | grep -Ev '$(SERIAL)')
	go test -count=1 -timeout 40m -race -run Sharded ./cmd/harbor-lab
race-vector:
	$(VECTOR) go test -timeout 40m -race -short ./chain ./internal/lanes/... ./internal/shorthash

# What the vector code needs beyond `make test`: the proof of its arithmetic, fuzzing against the library, planted
# bugs, and the library's path in full. The code for eight lanes is tested only where there is AVX-512.
# Fuzzing ends at a count, since Go 1.26 now and then reports the end of a time limit as a failure.
vector:
	go test -tags limbproof ./internal/lanes/field
	$(VECTOR) go test -run '^$$' -fuzz Library -fuzztime 1000000x ./internal/lanes/edwards
	$(VECTOR) go test -run '^$$' -fuzz Library -fuzztime 1000000x ./internal/lanes/avx2/edwards
	$(VECTOR) go test -count=1 -run Planted ./internal/lanes/edwards -planted
	go test -count=1 ./chain ./light ./internal/lanes/... ./internal/consensus/... ./internal/engine/verify

# What the sandbox needs beyond `make test`: fuzzing of its rewriter, and the same fuel on an emulated arm64.
modules:
	$(VECTOR) go test -run '^$$' -parallel 4 -fuzz Rewrite -fuzztime 200000x ./internal/sandbox/rewrite
	$(VECTOR) go test -count=1 -timeout 1h -run Arm64 ./internal/sandbox -emulate

# Each planted bug in a build of its own, which some seed of the simulator or of the cross-chain model must catch.
# The model's clients have deadlines, so only its builds with a bug yield to other work.
planted:
	$(VECTOR) nice -n 19 go test -count=1 -timeout 1h -v -run Planted ./internal/lab/sim -planted 2000
	$(VECTOR) go test -count=1 -timeout 1h -v -run Planted ./internal/crosschain -planted

# A devnet through five kinds of fault, judged from the outside. A run that fails leaves its record.
witness: build
	folder=$$(mktemp -d) && bin/harbor-lab witness --short --out "$$folder" && rm -r "$$folder"

# The model of the consensus rules. It needs Spin and a C compiler.
model:
	internal/consensus/model/check.sh

# Build tags hide files from both tools, so internal/lanes is checked in each of its three builds.
lint: $(LINT_DIR)/golangci-lint
	$(VECTOR) go vet ./...
	$(VECTOR) $< run ./...
	$< run ./internal/lanes/...
	$< run --build-tags limbproof ./internal/lanes/field
	$(BUF) lint

$(LINT_DIR)/golangci-lint:
	GOBIN=$(LINT_DIR) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(LINT_TAG)

# The Go code of the API's schema, and the vector code's copy for AVX2.
generate:
	$(BUF) generate
	go generate ./internal/lanes/...

# The TypeScript client with its generated types, and the explorer's committed bundle. The web targets need Node 20.
web: web/node_modules/.package-lock.json
	$(BUF) generate --template web/buf.gen.yaml
	npm --prefix web run build

web/node_modules/.package-lock.json: web/package-lock.json
	npm --prefix web ci

web-check: web
	npm --prefix web run check

# The client against a devnet, and the explorer in Chromium.
web-test: web
	$(MAKE) build
	$(VECTOR) go test -count=1 -parallel 8 -run AmongFaultyNodes/TypeScript ./client -typescript
	npm --prefix web test

# An archive for each platform in dist/, and their checksums. Each has the source too, which the manual links into
# and a builder compiles against. Only what git tracks goes in, so that no stray key does.
dist: $(PLATFORMS:%=dist-%)
	cd dist && $(SHA256) $(PLATFORMS:%=harbor-$(VERSION)-%.tar.gz) > SHA256SUMS

dist-%: ARCHIVE = harbor-$(VERSION)-$*
dist-%:
	rm -rf dist/$(ARCHIVE)
	GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*)) $(GO_BUILD) -ldflags '-s -w' -o dist/$(ARCHIVE)/ ./cmd/...
	git checkout-index --all --prefix=dist/$(ARCHIVE)/
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)
	rm -r dist/$(ARCHIVE)

clean:
	rm -rf bin dist .tools
