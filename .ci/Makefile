# The targets of .ci/run that need more than Go. SCIENCE is the prefix of the programs from conda-forge.
DEBIAN_PACKAGES = strace sqlite3 git sed e2fsprogs xfsprogs btrfs-progs chromium iproute2 nftables patch

.PHONY: install-debian install-science type-check test-mpi test-programs test-examples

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

test-programs:
	PATH=$$PATH:$(SCIENCE)/bin $(MAKE) test-cases

test-examples: install-science
	PATH=$(SCIENCE)/bin:$$PATH $(TEST) ./examples/science ./examples/etcd
