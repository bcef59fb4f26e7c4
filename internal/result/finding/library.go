package finding

import (
	"fmt"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// flushCalls names, by library, the calls that pass all buffered data to the kernel.
var flushCalls = map[string]string{"HDF5": "H5Fflush or nc_sync", "netCDF": "nc_sync"}

// describeStructure sets the range and the structure of a call that a file format library has made at site.
func (s *side) describeStructure(t *trace.Trace, site int32, offset int64, data []byte) {
	if site != trace.None && t.Sites[site].Structure != "" {
		s.Structure, s.Offset, s.Length = t.Sites[site].Structure, offset, int64(len(data))
	}
}

// formatLibraryFix returns what the user of a file format library can do, or "" if the cause is not in one.
// That user cannot add a sync between two writes of the library.
func formatLibraryFix(o ordering) string {
	library, _, _ := strings.Cut(o.first.Structure, " ")
	if library == "" || o.layer != task.Application || o.second.event == nil {
		return ""
	}
	filePath := o.first.Path
	if o.second.Structure != "" && o.second.Path == filePath {
		problem := fmt.Sprintf("the %s and the %s can disagree", o.first.DescribeStructure(), o.second.DescribeStructure())
		if o.isWithinOneCall() {
			problem = fmt.Sprintf("the %s can be incomplete", o.first.DescribeStructure())
		}
		return fmt.Sprintf("%s changes %s in place without a journal, so after a crash %s. A flush or an fsync in your program does "+
			"not prevent that. Write a new file or change a copy, close it, fsync it and rename it to its final name; "+
			"for a time series, write one file per step.", library, filePath, problem)
	}
	if o.kind == report.Atomicity {
		return ""
	}
	fix := fmt.Sprintf("Make %s durable before %s: close it or call %s, which only pass the data to the kernel, and then call fsync "+
		"on a descriptor of your own. With MPI-IO, flush on all ranks, which calls MPI_File_sync.",
		filePath, o.second.describeSide(o.layer), flushCalls[library])
	if o.isAcrossRanks() {
		fix += " A barrier must follow."
	}
	return fix
}

// getEarlyStructure returns the first structure of the write that persists too early, or "". What it overtakes
// depends on the size of the data.
func (o ordering) getEarlyStructure() string {
	early := o.second
	if o.kind == report.Atomicity {
		early = o.first
	}
	name, _, _ := strings.Cut(early.Structure, ",")
	return name
}
