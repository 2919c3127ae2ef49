# gms_pure_go keeps go-mysql-server free of cgo, so the binary is static.
# Its effect on speed was not measured. A plain "go build" has it off only because Go has no default
# tags: turn it on in every build. Journal: none; see CONTRIBUTING.md.
TAGS := gms_pure_go
GO_TEST := go test -vet=off -tags $(TAGS),invariants
# Every target compiles in the same way, so that they share compiled packages. Tracebacks need no DWARF, and lint runs vet.
export CGO_ENABLED := 0
export GOFLAGS += -gcflags=all=-dwarf=false
CLIENTS := ^Test(Applications|Sysbench|MariaDBClient|OracleClients.*|DumpAndReload|DumpAllDatabases|Mydumper|Import|LoadFromMariaDB|AdminTools|Programs|Feed.*|MovingIn.*)$$
LONG := ^Test(Cluster(Outlasts|Restores|NeedsOnly).*|ThePageOutlastsAnOutageOfTheStore|AnAccountThatKeepsEndingNodesIsHeldOff|ALoneNodeThatWasFrozen.*|Smoke|Seasons)$$
AZURITE := bin/azurite/node_modules/.bin/azurite-blob
STORES := bin/versitygw bin/minio/bin/minio bin/fake-gcs-server $(AZURITE)

.PHONY: promises-gcs promises-azure long prepare compile previous planted-tests planted-searches planted-drills verify-pipelined verify-provisional verify-replicas verify-quick-log promisecheck-quick-log surveys stress
.PHONY: race-test race-cluster race-server race-sql race-rest
.PHONY: fuzz build release upgrade dev bench test clients faults conformance enginetest corpus plans race lint model sim sim-replay seasons planted planted-outside verify drills promisecheck promisecheck-overload known-bugs slow

build:
	go build -tags $(TAGS) -o bin/varve ./cmd/varve

# Downloads and compiles what the other targets share. After it they need no network.
prepare: compile previous $(STORES) bin/staticcheck
	go mod download
	go -C test/testdata/apps/with_gorm mod download
	go -C test/testdata/apps/with_canal build -o /dev/null .

compile: build
	go list -test -export -tags $(TAGS),invariants ./... >/dev/null
	scripts/with-race go list -race -test -export -tags $(TAGS),invariants ./... >/dev/null

previous: build
	scripts/build-previous

dev: build
	bin/varve dev

# The main job on this machine. FLAGS go to varve bench.
bench: build
	scripts/bench $(FLAGS)

# Two cores must do this in ten minutes, of which compiling takes half. Much of the rest is waiting, which should
# overlap with work: ./test goes first, and there is one job more than there are cores.
test:
	$(GO_TEST) -p $$(($$(nproc || echo 4) + 1)) -skip '$(CLIENTS)|$(LONG)' \
		./test $$(go list -tags $(TAGS) ./... | grep -v lab/enginetest)

# The tests that would take make test past its ten minutes. Unlike the slow ones, they run under make race too.
long:
	$(GO_TEST) -run '$(LONG)' ./...

# Tests that need real processes or many seconds. Their files have the tag slow, and their names start with TestSlow.
slow:
	$(GO_TEST),slow -count=1 -timeout 30m -p 2 -parallel 4 -run '^TestSlow' $$(grep -rl --include='*_test.go' '^func TestSlow' cmd internal test | xargs dirname | sort -u | sed 's|^|./|') $(FLAGS)

# Other people's drivers and tools. Those that are missing are skipped.
clients:
	$(GO_TEST) -run '$(CLIENTS)' ./test

# The store suite, doctor, an import and a backup, against servers that this project did not write. Needs npm and micromamba.
conformance: build $(STORES)
	$(GO_TEST),conformance -count=1 -timeout 30m ./test/conformance -skip TestPromises

# A short promise check with kills, on an emulator.
promises-gcs promises-azure: promises-%: build $(STORES)
	$(GO_TEST),conformance -count=1 -timeout 30m -v ./test/conformance -run TestPromises/$* -promisecheck '$(FLAGS)'

bin/fake-gcs-server:
	GOBIN=$(CURDIR)/bin go install github.com/fsouza/fake-gcs-server@v1.56.1

# This one takes a minute or more, even from npm's cache. So CI keeps it outside the clone, in TOOLS.
TOOLS ?= $(CURDIR)/bin
$(AZURITE): VERSION = azurite@3.37.0
$(AZURITE):
	test -x $(TOOLS)/$(VERSION)/node_modules/.bin/azurite-blob || \
		npm install --prefix $(TOOLS)/$(VERSION) --no-package-lock --ignore-scripts --no-audit --no-fund $(VERSION)
	mkdir -p bin && ln -sfnT $(TOOLS)/$(VERSION) bin/azurite

bin/minio/bin/minio:
	micromamba create -qy -p $(CURDIR)/bin/minio -c conda-forge minio-server=2025.01.20

bin/versitygw:
	GOBIN=$(CURDIR)/bin go install github.com/versity/versitygw/cmd/versitygw@v1.8.0

# The quality of plans against MariaDB's: the rows that an application's statements examine, and the times of TPC-H's queries.
plans:
	$(GO_TEST) -count=1 -timeout 30m -v ./internal/lab/differential -run 'TestRowsExamined|TestTPCH' -workloads

# go-mysql-server's own tests, and how many pass.
enginetest:
	cd internal/lab/enginetest && $(GO_TEST)

# The relational part of MariaDB's own tests, played to MySQL, MariaDB and Varve. Needs VARVE_TEST_MYSQL, mariadb-server and mariadb-test-data.
MARIADB_TESTS ?= /usr/share/mysql/mysql-test
corpus:
	cd internal/lab/corpus && $(GO_TEST) -timeout 1h -suite $(MARIADB_TESTS) $(FLAGS)

# Random statements, 600 to a seed, against the unoptimised plan and MySQL, and then every function with awkward arguments: see docs/testing.md.
fuzz: SEEDS = 120
fuzz:
	$(GO_TEST) -count=1 -timeout 6h -v ./internal/lab/differential/fuzz -controls -first $(FIRST) -seeds $(SEEDS)
	$(GO_TEST) -count=1 -v ./internal/lab/differential -run TestSweep -stride 1

# A cluster of real processes under load, and faults drawn at random for DURATION. SEED repeats the draw.
DURATION ?= 3m
faults:
	$(GO_TEST) -count=1 -timeout 0 ./test -run 'TestRandomFaults|NotBlamedForFailures' -v -faults $(DURATION) $(if $(SEED),-seed $(SEED))

# A cluster of the previous release rolls to this build under load, back, and forward again: see docs/upgrading.md.
upgrade:
	$(GO_TEST) -count=1 -timeout 30m ./test -run '^TestUpgrade' -previous $$(scripts/build-previous)

# Archives for Linux on amd64 and arm64, in bin/release. The README's first commands are then run with one, and with go install.
release:
	scripts/release
	$(GO_TEST) -count=1 ./test -run '^TestInstallAndRun' -archive $(CURDIR)/bin/release/*-$$(go env GOARCH).tar.gz

# Every promise, checked from outside: see docs/promises.md. FLAGS go to varve verify.
verify: build
	bin/varve verify --duration $(DURATION) $(if $(SEED),--seed $(SEED)) $(FLAGS)

# Both checkers again, with log stores. For all the faults, give either of the plain targets the flag for a quick log.
verify-quick-log: build
	bin/varve verify --quick-log --duration 150s --faults cut-two-log-stores,forget-seals,lose-zone

promisecheck-quick-log:
	$(MAKE) promisecheck DURATION=150s FLAGS='-quick-log -tenants 8 -faults cut-two-log-stores,empty-log-store,forget-seals,lose-zone'

verify-pipelined: build
	bin/varve verify --duration 40s --pipelined

verify-replicas: build
	bin/varve verify --duration 40s --replicas 2

verify-provisional: build
	bin/varve verify --duration $(DURATION) --provisional-reads

# The same check, in situations that are staged step by step. They mostly wait, so two clusters run side by side.
drills: build
	bin/varve verify --drills delicate & bin/varve verify --drills partial; status=$$?; wait $$! && exit $$status

# The promises again, by a checker that shares no code with Varve: see test/promisecheck/README.md. It needs Linux and four cores.
promisecheck: build
	VARVE=$(CURDIR)/bin/varve go run ./test/promisecheck -excuse-provisional -duration $(DURATION) $(if $(SEED),-seed $(SEED)) $(FLAGS)

# A seed under which statements once hung on an overloaded node.
promisecheck-overload:
	$(MAKE) promisecheck SEED=9152707 DURATION=70s FLAGS='-overload 4000 -faults none,kill,pause,move -tenants 4 -weather 0'

# The reproductions of the README's known issues, each of which must fail. Needs python3-pymysql and mariadb-client.
# Most of them start a cluster, so each is given four cores.
known-bugs: build
	$(GO_TEST),knownbugs -count=1 -timeout 1h -parallel $$(($$(nproc) / 4 + 1)) ./test/knownbugs $(FLAGS)

# The processes that the tests start have the detector too.
race: race-test race-cluster race-server race-sql race-rest
RACE = scripts/with-race $(GO_TEST) -race -short -timeout 1h

# These run clusters with real leases, and the detector slows them tenfold. So they do not share their cores.
race-test race-cluster race-server: race-%:
	$(RACE) -skip '^Test(Feed|Programs)' $(if $(filter test,$*),./test,./internal/$*)

race-sql:
	$(RACE) ./internal/sql/...

race-rest:
	$(RACE) $$(go list -tags $(TAGS) ./... | grep -Ev 'varve/(test|internal/cluster|internal/server|internal/sql(/.*)?)$$')

# Each new or changed test, 100 times, under the detector and load. The script lists its options.
stress:
	scripts/stress

lint: bin/staticcheck
	@test -z "$$(gofmt -l .)" || { gofmt -d .; exit 1; }
	go vet -tags $(TAGS),invariants,knownbugs,slow,conformance ./...
	bin/staticcheck -tags $(TAGS),invariants,knownbugs,slow,conformance ./...

bin/staticcheck:
	GOBIN=$(CURDIR)/bin go install honnef.co/go/tools/cmd/staticcheck@v0.8.2

# Needs spin and gcc.
model:
	model/check.sh

# A simulation's heap is small and short-lived. Collecting it less often saves a fifth to two fifths of the CPU, and the compiler gains too.
compile sim seasons planted-searches: export GOGC := 400

# The seeded simulation: see docs/testing.md.
FIRST ?= 1
SEEDS ?= 5000
SIM ?= TestSimulation
sim:
	$(GO_TEST) -count=1 -timeout 6h ./internal/lab/sim -first $(FIRST) -seeds $(SEEDS)
	$(GO_TEST) -count=1 -timeout 6h ./internal/cluster/failover -run Simulation -first $(FIRST) -seeds $(SEEDS)

# Go's scheduler is not seeded, so this tries until the seed fails, at most 100 times.
sim-replay:
	$(GO_TEST) -cpu 1,4 -count=50 -failfast ./internal/lab/sim -run '^$(SIM)$$' -first $(SEED) -seeds 1 -story

seasons:
	$(GO_TEST) -count=1 -timeout 6h ./internal/lab/sim/seasons -first $(FIRST) -seeds 200 -retentions 48
	$(GO_TEST) -count=1 -timeout 6h ./internal/lab/sim/seasons -run Seasons -first $(FIRST) -seeds 100 -shared
	$(GO_TEST) -count=1 -timeout 6h ./internal/lab/sim/jobs -first $(FIRST) -seeds 2000
	$(GO_TEST) -count=1 -timeout 6h ./internal/lab/sim/backups -run TestBackups -first $(FIRST) -seeds 200
	$(GO_TEST) -count=1 -timeout 6h ./internal/lab/sim/queues -first $(FIRST) -seeds 100

# Measurements in virtual time, at their smallest sizes. They print tables, and fail on an error or a broken invariant.
surveys:
	$(GO_TEST) -count=1 -timeout 1h -v ./internal/txn -run '^TestSurvey' -survey 1
	go test -tags gms_pure_go,survey -count=1 -timeout 1h -v ./internal/lab/bench/fernleaf -run ^TestSurvey
	$(GO_TEST) -count=1 -timeout 1h -v ./internal/engine/db -run '^TestScale$$' -scale.mb 100
	$(GO_TEST) -count=1 -timeout 1h -v ./internal/engine/gc -run '^Test(Scale|Peak)$$' -scale.gb 100 -peak.retentions 1

planted: planted-tests planted-searches planted-drills

planted-tests:
	$(GO_TEST) -count=1 -timeout 6h ./internal/lab/sim/planted -planted test

planted-searches:
	$(GO_TEST) -count=1 -timeout 6h ./internal/lab/sim/planted -planted search

# A drill runs a cluster with real leases, so each is given two cores.
planted-drills:
	$(GO_TEST) -count=1 -timeout 1h -parallel $$((($$(nproc) + 1) / 2)) ./internal/lab/sim/planted -planted drill

# Those that varve verify catches in a drill, again under its random load. It wants a quiet machine.
planted-outside:
	$(GO_TEST) -count=1 -timeout 1h -parallel 4 -v ./internal/lab/sim/planted -planted verify
