GO ?= go
VERSION ?= $(shell git describe --always --dirty 2>/dev/null || echo unknown)
# Every worker downloads the target, and symbols and DWARF are half of its compressed size.
# Without the commit's ID in it, a target's hash changes only with its code.
BUILD = CGO_ENABLED=0 $(GO) build -trimpath -buildvcs=false -ldflags='-s -w'
ARCHIVE = crashcut-$(VERSION)-linux-$(shell $(GO) env GOARCH)
# `make lint` runs go vet.
TEST = $(GO) test -count=1 -vet=off -timeout 30m $(TEST_FLAGS)
# go test starts packages in the order of its arguments, so those that take longest are first.
# The tests of ENGINE_PACKAGES only compute, and those of OTHER_PACKAGES also wait for processes and timers.
ENGINE_PACKAGES = test/mutants test/designs test/enginefaults stripefs test/differential internal/class/check internal/contract/lifecycle
OTHER_PACKAGES = cmd/crashcut examples/programs internal/input/tracer cmd/stripefs \
	$(filter-out test/fault test/schedules $(ENGINE_PACKAGES),$(patsubst $(shell $(GO) list -m)/%,%,$(shell $(GO) list -e ./...)))

.PHONY: build test test-all test-faults test-schedules test-engines test-others test-cases test-missed-bugs test-fault-builds \
	test-upgrade test-rolling-upgrade test-upgrade-faults test-staged test-delays build-race race lint demo dist clean

build:
	$(BUILD) -o bin/ ./cmd/...

# The fault scenarios run without another package, so that two cores suffice. The skipped one injects its faults in turn, which takes minutes.
test:
	$(TEST) -short -skip '^TestPromisesHoldUnderFaults$$' ./test/fault
	$(TEST) -short ./test/schedules $(addprefix ./,$(OTHER_PACKAGES) $(ENGINE_PACKAGES))

test-all: test-faults test-schedules test-engines test-others

test-faults:
	$(TEST) ./test/fault

# Concurrent recordings in one process wait for its goroutine profiles, so each test has a process.
test-schedules:
	$(GO) test -c -vet=off -o bin/schedules.test ./test/schedules
	cd test/schedules && ../../bin/schedules.test -test.list . | \
		xargs -P 8 -I {} ../../bin/schedules.test -test.run '^{}$$' -test.timeout 30m -test.cpu 3 -test.parallel 3

test-engines:
	$(TEST) $(addprefix ./,$(ENGINE_PACKAGES))

test-others:
	$(TEST) $(addprefix ./,$(filter-out $(OMITTED_PACKAGES),$(OTHER_PACKAGES)))

test-cases:
	$(TEST) ./test/cases -cases -parallel 18 $(CASE_FLAGS)

# Each build runs the quick suite, in about 100 core-minutes if it passes.
test-missed-bugs:
	$(TEST) ./test/designs -quick-suite -run '^TestQuickSuiteFindsMissedFaultBugs$$'

test-fault-builds:
	$(TEST) -timeout 0 ./test/designs -quick-suite -run '^TestQuickSuiteJudgesFaultBuilds$$'

FAULTS = $(GO) run ./bench/faults local --cores 6 --developers 4

test-upgrade: test-rolling-upgrade test-upgrade-faults

test-rolling-upgrade:
	$(TEST) ./cmd/crashcut -rolling-upgrade -run '^TestRollingUpgradeFromTheLatestRelease$$'

# The workloads s1-000 and s1-025 have restarts.
test-upgrade-faults:
	$(FAULTS) --upgrade --count 40 --workloads 's1-0(00|01|25|26)|sector512|^explicit.*zarr_overwrite'

test-staged:
	$(FAULTS) --staged --count 4 --workloads 'archive_copy|json_slots|lightning|rollback_journal|zarr_overwrite|^explicit' \
		--faults crash-repeatedly,pause-copy-sender,wipe-copy-receiver,kill-relay,pause-relay,kill-trace-holder,pause-trace-holder

test-delays:
	$(TEST) -v ./test/fault -run DocumentedDelays -delays

# The packages that start goroutines. The end-to-end tests run programs without the detector, so the demo and a check run with it.
CONCURRENT_PACKAGES = $(sort $(dir $(shell grep -rlE '^\s*go |\.Go\b' --include='*.go' --exclude='*_test.go' ./internal ./sdk ./stripefs ./checkpoint)))

build-race:
	$(GO) build -race -ldflags=-w -o bin/race/ ./cmd/...

race: export GORACE = log_path=$(CURDIR)/bin/race/report
race: build-race
	rm -f bin/race/report.*
	examples/demo.sh bin/race
	bin/race/crashcut check --quiet examples/restart_fixed.star examples/checkpoint.star
	GORACE= $(TEST) -race -short $(CONCURRENT_PACKAGES) ./internal/cluster/... ./cmd/stripefs
	! grep -s . bin/race/report.*

lint:
	$(GO) vet ./...
	$(GO) tool -modfile=tools/go.mod golangci-lint run ./...

demo: build
	examples/demo.sh bin

dist:
	rm -rf dist/$(ARCHIVE)
	$(BUILD) -o dist/$(ARCHIVE)/bin/ ./cmd/...
	cp -R README.md CHANGELOG.md docs examples dist/$(ARCHIVE)/
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)

clean:
	rm -rf bin dist
