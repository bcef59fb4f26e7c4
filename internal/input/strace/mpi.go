package strace

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/sdk/trace"
)

// MPI ranks on one machine communicate through shared memory, which orders them as they happened to run. These
// settings make them use TCP on the loopback interface, where strace sees which rank has waited for which.
var (
	openMPIEnvironment = []string{
		"OMPI_MCA_pml=ob1", "OMPI_MCA_btl=self,tcp", "OMPI_MCA_btl_tcp_if_include=lo", "PMIX_MCA_gds=hash",
		// Only the component for UCX has windows without shared memory.
		"OMPI_MCA_osc_ucx_priority=200", "OMPI_MCA_opal_common_ucx_tls=any", "OMPI_MCA_opal_common_ucx_devices=any",
		"UCX_TLS=tcp,self", "UCX_NET_DEVICES=lo",
	}
	mpichEnvironment = []string{"MPIR_CVAR_NOLOCAL=1", "MPIR_CVAR_CH4_NETMOD=ofi", "FI_PROVIDER=tcp", "FI_TCP_IFACE=lo"}
	// mpichDevicePattern matches the builds of MPICH that accept mpichEnvironment. One with only UCX would abort.
	mpichDevicePattern = regexp.MustCompile(`MPICH Device:.*(ch3|ofi)`)

	// launcherPattern matches the programs of MPICH and Open MPI that start ranks and forward their output.
	launcherPattern = regexp.MustCompile(`^(mpiexec|mpirun|hydra_pmi_proxy|[op]rterun|[op]rted|prte)(\.(hydra|gforker|mpich|openmpi))?$`)
	// filePointerPattern matches the memory and the semaphore in which Open MPI's sharedfp/sm keeps the shared file
	// pointer of each open file. Ranks only take offsets from it, and wait for each other with messages.
	filePointerPattern = regexp.MustCompile(`/sem\.OMPIO_[^/]*$|_cid-[^/]*\.sm$`)
)

//go:embed sitecustomize.py
var siteCustomization []byte

// listMPIEnvironment returns the defaults for the MPI libraries that program can start.
func listMPIEnvironment(ctx context.Context, program string) []string {
	if acceptsMPICHEnvironment(ctx, program) {
		return slices.Concat(openMPIEnvironment, mpichEnvironment)
	}
	return openMPIEnvironment
}

// installSiteCustomization writes siteCustomization to directory, and returns the variable that makes Python import it.
func installSiteCustomization(directory string) (string, error) {
	searchPath := append([]string{directory}, filepath.SplitList(os.Getenv("PYTHONPATH"))...)
	return "PYTHONPATH=" + strings.Join(searchPath, ":"), os.WriteFile(filepath.Join(directory, "sitecustomize.py"), siteCustomization, 0o600)
}

// checkSharedMemory returns an error if MPI ranks share writable memory, and otherwise the coverage entry for other
// processes that do.
func (b *historyBuilder) checkSharedMemory(regions map[string]*sharedRegion) ([]trace.ScheduleCoverage, error) {
	sharingProcesses := map[*process]bool{}
	for _, name := range slices.Sorted(maps.Keys(regions)) {
		region := regions[name]
		if !region.hasOrderedCalls {
			continue
		}
		mpiRanks := map[*process]bool{}
		for _, p := range region.processes {
			sharingProcesses[p] = true
			if p.mpiRank != nil {
				mpiRanks[p.mpiRank] = true
			}
		}
		if len(mpiRanks) > 1 && len(b.owners) > 1 {
			return nil, fmt.Errorf("%d MPI ranks share the writable memory %s, so a missing barrier would not show; let the ranks "+
				"communicate only through TCP, as on separate machines", len(mpiRanks), name)
		}
	}
	if len(sharingProcesses) == 0 || len(b.owners) < 2 {
		return nil, nil
	}
	const text = "processes that keep their observed order in every schedule, because they share writable memory"
	return []trace.ScheduleCoverage{{Kind: "shared_memory_processes", Text: text, Count: len(sharingProcesses)}}, nil
}

// acceptsMPICHEnvironment is false only for a known build without its network module, because a wrapper can start any build.
func acceptsMPICHEnvironment(ctx context.Context, program string) bool {
	for _, name := range []string{filepath.Join(filepath.Dir(program), "mpichversion"), "mpichversion"} {
		if version, err := exec.CommandContext(ctx, name).Output(); err == nil {
			return mpichDevicePattern.Match(version)
		}
	}
	return true
}
