package explore

import (
	"fmt"
	"runtime"
	"strings"

	"lakemoor.example/crashcut/sdk/disk"
)

// checksumAdvice follows runBudgetReason if one ReadAt of Go code has made most decisions.
const checksumAdvice = "; to test the data of this ReadAt against a checksum, call verified.ReadRange or verified.ScanRecords"

// describeExhaustion returns the limit of the paths that the current function is about to abandon. If the function
// has named no source, it repeats the finished run to find the disk call that branches most.
func (x *explorer) describeExhaustion(run func()) abort {
	if x.scope.widest.source != "" || x.mode == imageMode {
		return x.newLimit(runBudgetReason, x.scope.widest.source)
	}
	interrupted := x.scope
	defer func() { x.scope = interrupted }()
	var current, widest sourceSpan
	var currentMethod, widestMethod string
	endCall := func() {
		if current.branchCount = x.engine.CountBranches(current.depth); current.branchCount > widest.branchCount {
			widest, widestMethod = current, currentMethod
		}
	}
	x.scope.onDiskCall = func(call disk.Call) {
		endCall()
		current, currentMethod = sourceSpan{source: findDiskCaller(), depth: x.engine.GetDepth()}, call.Method
	}
	x.engine.RepeatRun(run)
	endCall()
	x.discardRun()
	if widestMethod == "ReadAt" && widest.branchCount > 1 {
		return x.newLimit(runBudgetReason+checksumAdvice, widest.source)
	}
	return x.newLimit(runBudgetReason, widest.source)
}

// findDiskCaller returns the line that has called the method of disk.Observed on the stack.
func findDiskCaller() string {
	var counters [16]uintptr
	frames := runtime.CallersFrames(counters[:runtime.Callers(1, counters[:])])
	for wasInDisk := false; ; {
		frame, hasMore := frames.Next()
		isInDisk := strings.Contains(frame.Function, "/sdk/disk.")
		if wasInDisk && !isInDisk || !hasMore {
			return fmt.Sprintf("%s:%d", shortenPath(frame.File), frame.Line)
		}
		wasInDisk = isInDisk
	}
}
