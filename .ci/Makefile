# The schedule of .ci/run, and its targets that need more than Go. SCIENCE is the prefix of the programs from conda-forge.
DEBIAN_PACKAGES = strace sqlite3 git sed e2fsprogs xfsprogs btrfs-progs chromium iproute2 nftables patch

STAGES = demo test test-faults test-staged test-upgrade-faults test-rolling-upgrade test-delays test-exclusive-cases test-parallel-cases \
	test-long-cases test-examples test-schedules test-engines test-others test-tracer race lint type-check
SELECTED_STAGES = $(addprefix stage-,$(STAGES))

.PHONY: stages compile install-debian install-science type-check test-tracer test-exclusive-cases test-parallel-cases test-long-cases test-examples

stages: $(SELECTED_STAGES)

# The stage of a target starts when those of its prerequisites here have ended, with any result.
stage-%:
	@.ci/run-stage $* $(SCHEDULE)

# A schedule is a niceness and a range of 32 cores. All stages share the machine, so that none leaves cores idle, but a stage
# with clusters or limits on latency has the highest priority on cores of its own. See journal/ci-time.md.
SCHEDULE = 4 0 31
stage-compile stage-demo stage-install-debian stage-install-science: private SCHEDULE = 0 0 31
stage-test-faults: private SCHEDULE = 0 0 11
stage-test-staged: private SCHEDULE = 0 12 16
stage-test-upgrade-faults stage-test-rolling-upgrade: private SCHEDULE = 0 17 22
stage-test-delays stage-test-exclusive-cases: private SCHEDULE = 0 23 27
stage-test: private SCHEDULE = 0 28 31
# The tracer's reruns have timeouts, and the ranks of MPI programs spin while another one waits for a core. Three tests of schedules are long and serial.
stage-test-tracer stage-test-examples stage-test-schedules: private SCHEDULE = 3 0 31
# Only root can set a negative niceness; for other users it stays 0.
stage-test-long-cases: private SCHEDULE = -5 12 31
# The race detector slows requests that have a timeout of 1 s.
stage-race: private SCHEDULE = 0 12 27
stage-test-engines stage-lint stage-build-race: private SCHEDULE = 12 0 31

# Concurrent go commands would each compile the same packages. demo compiles them as the cases do, and compile as all other tests.
stage-test stage-test-faults stage-test-staged stage-test-delays stage-test-schedules stage-test-engines stage-test-others stage-test-tracer stage-lint: stage-compile
stage-test-upgrade-faults stage-test-rolling-upgrade stage-test-examples stage-test-parallel-cases stage-test-exclusive-cases stage-test-long-cases: stage-compile stage-demo
stage-test-others stage-test-tracer stage-race stage-test-parallel-cases stage-test-exclusive-cases stage-test-long-cases: stage-install-debian
stage-test-examples stage-test-tracer stage-test-parallel-cases stage-test-exclusive-cases: stage-install-science
stage-race: stage-build-race
# These wait for cores, so only if the other stage is selected.
stage-test-exclusive-cases: $(filter stage-test-delays,$(SELECTED_STAGES))
stage-test-rolling-upgrade: $(filter stage-test-upgrade-faults,$(SELECTED_STAGES))
# Beside both of these, a thread of a case got a third of a core, and cases ran into their timeouts.
stage-race stage-test-others: $(filter stage-test-parallel-cases,$(SELECTED_STAGES))
# On a full machine, the same work takes up to 1.7 times the processor time, whatever its priority.
stage-test-long-cases: $(filter stage-test-parallel-cases stage-test-engines,$(SELECTED_STAGES))

# With a thread per core in each of many processes, idle threads and garbage collectors spin. -cpu applies only to the test's own process.
test-schedules test-engines test-others test-tracer test-parallel-cases test-long-cases race: export GOMAXPROCS = 4
test-engines: TEST_FLAGS = -p 4 -cpu 8 -parallel 12
test-others: TEST_FLAGS = -p 4 -parallel 8
test-others: OMITTED_PACKAGES = internal/input/tracer
test-tracer: TEST_FLAGS = -parallel 8
race: TEST_FLAGS = -p 5
lint: export GOMAXPROCS = 8

compile:
	$(GO) build ./...

install-debian:
	dpkg --status $(DEBIAN_PACKAGES) >/dev/null 2>&1 || { apt-get update -qq && \
		DEBIAN_FRONTEND=noninteractive apt-get install -qq --yes --no-install-recommends $(DEBIAN_PACKAGES) >/dev/null; }

install-science:
	test -x $(SCIENCE)/bin/etcd || micromamba create --yes --quiet --prefix $(SCIENCE) --channel conda-forge \
		python=3.12 mpich mpi4py 'h5py=*=mpi_mpich*' 'netcdf4=*=mpi_mpich*' zarr etcd

type-check:
	cd internal/result/web/assets && npx --yes --package typescript@7.1.2 tsc --project jsconfig.json

# Without SCIENCE, the tests that need MPI are skipped.
test-tracer:
	PATH=$$PATH:$(SCIENCE)/bin $(TEST) ./internal/input/tracer

# Each of these computes or compiles for minutes, under a timeout. They use no port outside their own network namespace.
LONG_CASES = TestCases/(termination|programs|operations)/(search-of-pair-causes|pairs-of-rank-groups|each-rank-group-repeats|setup-script-makes-race|mixed-workers-pass)
test-exclusive-cases: CASE_FLAGS = -only exclusive -skip "$(LONG_CASES)"
test-parallel-cases: CASE_FLAGS = -only parallel -skip "$(LONG_CASES)"
test-long-cases: CASE_FLAGS = -v -run "$(LONG_CASES)"
test-exclusive-cases test-parallel-cases test-long-cases:
	PATH=$$PATH:$(SCIENCE)/bin $(MAKE) test-cases CASE_FLAGS='$(CASE_FLAGS)'

test-examples:
	PATH=$(SCIENCE)/bin:$$PATH $(TEST) ./examples/science ./examples/etcd
