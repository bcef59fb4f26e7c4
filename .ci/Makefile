# The schedule of .ci/run, and its targets that need more than Go. SCIENCE is the prefix of the programs from conda-forge.
DEBIAN_PACKAGES = strace sqlite3 git sed e2fsprogs xfsprogs btrfs-progs chromium iproute2 nftables patch

STAGES = demo test test-faults test-staged test-upgrade test-delays test-exclusive-cases test-parallel-cases test-examples \
	test-engines test-others test-mpi race lint type-check

.PHONY: stages compile install-debian install-science type-check test-mpi test-exclusive-cases test-parallel-cases test-examples

stages: $(addprefix stage-,$(STAGES))

# The stage of a target starts when those of its prerequisites here have ended, with any result.
stage-%:
	@.ci/run-stage $* $(SCHEDULE)

# A schedule is a niceness and a range of 32 cores. All stages share the machine, so that none leaves cores idle, but a stage
# with clusters or limits on latency has the highest priority on cores of its own. See journal/test-time.md.
SCHEDULE = 7 0 31
stage-compile stage-demo stage-install-debian stage-install-science: private SCHEDULE = 0 0 31
stage-test-faults: private SCHEDULE = 0 0 7
stage-test-staged: private SCHEDULE = 0 8 14
stage-test-upgrade: private SCHEDULE = 0 15 20
stage-test-delays stage-test-exclusive-cases: private SCHEDULE = 0 21 25
stage-test: private SCHEDULE = 0 26 31
stage-test-engines stage-lint stage-build-race: private SCHEDULE = 11 0 31

# Concurrent go commands would each compile the same packages. demo compiles them as the cases do, and compile as all other tests.
stage-test stage-test-faults stage-test-staged stage-test-delays stage-test-engines stage-test-others stage-test-mpi stage-lint: stage-compile
stage-test-upgrade stage-test-examples stage-test-parallel-cases stage-test-exclusive-cases: stage-compile stage-demo
stage-test-others stage-test-mpi stage-race stage-test-parallel-cases stage-test-exclusive-cases: stage-install-debian
stage-test-examples stage-test-mpi stage-test-parallel-cases stage-test-exclusive-cases: stage-install-science
stage-race: stage-build-race
# These wait for cores, so only if the other stage is selected.
stage-test-exclusive-cases: $(filter stage-test-delays,$(addprefix stage-,$(STAGES)))
stage-race: $(filter stage-test-upgrade,$(addprefix stage-,$(STAGES)))

# With a thread per core in each of many processes, idle threads and garbage collectors spin. -cpu applies only to the test's own process.
test-engines test-others test-mpi test-parallel-cases race: export GOMAXPROCS = 4
test-engines: TEST_FLAGS = -p 4 -cpu 8 -parallel 12
test-others: TEST_FLAGS = -p 4 -parallel 8
race: TEST_FLAGS = -p 6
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

# make test-all skips these tests, because it does not find their programs.
test-mpi:
	PATH=$$PATH:$(SCIENCE)/bin $(TEST) -run MPI ./internal/input/tracer

test-exclusive-cases test-parallel-cases: test-%-cases:
	PATH=$$PATH:$(SCIENCE)/bin $(MAKE) test-cases CASE_FLAGS='-only $*'

test-examples:
	PATH=$(SCIENCE)/bin:$$PATH $(TEST) ./examples/science ./examples/etcd
