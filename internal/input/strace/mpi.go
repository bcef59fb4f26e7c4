package strace

import (
	"context"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
)

// MPI ranks on one machine communicate through shared memory, which orders them as they happened to run. These
// settings make them use TCP on the loopback interface, where strace sees which rank has waited for which.
var (
	openMPIEnvironment = []string{"OMPI_MCA_pml=ob1", "OMPI_MCA_btl=self,tcp", "OMPI_MCA_btl_tcp_if_include=lo", "PMIX_MCA_gds=hash"}
	mpichEnvironment   = []string{"MPIR_CVAR_NOLOCAL=1", "MPIR_CVAR_CH4_NETMOD=ofi", "FI_PROVIDER=tcp", "FI_TCP_IFACE=lo"}
	// mpichDevicePattern matches the builds of MPICH that accept mpichEnvironment. One with only UCX would abort.
	mpichDevicePattern = regexp.MustCompile(`MPICH Device:.*(ch3|ofi)`)
)

// listMPIEnvironment returns the defaults for the MPI libraries that program can start.
func listMPIEnvironment(ctx context.Context, program string) []string {
	for _, name := range []string{filepath.Join(filepath.Dir(program), "mpichversion"), "mpichversion"} {
		if version, err := exec.CommandContext(ctx, name).Output(); err == nil && mpichDevicePattern.Match(version) {
			return slices.Concat(openMPIEnvironment, mpichEnvironment)
		} else if err == nil {
			break
		}
	}
	return openMPIEnvironment
}
