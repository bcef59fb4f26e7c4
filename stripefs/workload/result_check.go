package workload

import (
	"path"
	"slices"

	"lakemoor.example/crashcut/sdk/record"
)

// A trace does not hold the results of reads, so they are judged while the script runs.

// WrongResultCall is the name of the traced call that follows a call of run with a wrong result. It has the path of that call in
// Path, the expected result in NewPath, and the actual one in Data.
const WrongResultCall = "wrong_result"

// WrongResult describes the result of a call on Path.
type WrongResult struct{ Path, Expected, Actual string }

// ResultChecker follows the script's calls in one execution. A method returns nil unless its call has a wrong result.
type ResultChecker interface {
	// EndSetup separates the calls of setup from those of run.
	EndSetup()
	// BeginCall has the arguments of a call, and EndCall its record.
	BeginCall(rank int, call *record.Call)
	EndCall(rank int, call *record.Call, isSuccessful bool) *WrongResult
	// AddLibraryFile follows the opening of a file by the checkpoint library, whose calls on handles the checker does not get.
	AddLibraryFile(fileID uint64)
	// CheckRead follows a read. fileID is that of its handle, or 0.
	CheckRead(rank int, read RestartRead, fileID uint64) *WrongResult
}

var newResultChecker func(rankCount int) ResultChecker

// RegisterResultChecker sets the constructor of each execution's checker. The oracle, which imports this package, calls it from init.
func RegisterResultChecker(newChecker func(rankCount int) ResultChecker) {
	newResultChecker = newChecker
}

// startResultChecker precedes the setup of rank's execution.
func startResultChecker(rank record.Rank, rankCount int) (endSetup func()) {
	state := record.GetInterpreterState(rank)
	if state == nil || newResultChecker == nil {
		return func() {}
	}
	checker := newResultChecker(rankCount)
	*state = checker
	return checker.EndSetup
}

// getResultChecker returns nil if the results of rank are not judged.
func getResultChecker(rank record.Rank) (checker ResultChecker) {
	if state := record.GetInterpreterState(rank); state != nil {
		checker, _ = (*state).(ResultChecker)
	}
	return checker
}

func (c caller) beginCheckedCall(call *record.Call) {
	if checker := getResultChecker(c.rank); checker != nil {
		checker.BeginCall(c.rank.GetIndex(), call)
	}
}

func (c caller) endCheckedCall(call *record.Call, isSuccessful bool) {
	if checker := getResultChecker(c.rank); checker != nil {
		c.traceWrongResult(checker.EndCall(c.rank.GetIndex(), call, isSuccessful))
	}
}

// beginLibraryCall is the argument of Session.RunLibraryCall. It passes on the barriers and the calls on paths.
func (c caller) beginLibraryCall(call record.Call) (end func(call record.Call, isSuccessful bool)) {
	checker := getResultChecker(c.rank)
	if checker == nil || !slices.Contains([]string{"barrier", "mkdir", "rmdir", "unlink", "rename", "create", "open"}, call.Name) {
		return nil
	}
	call.Path = path.Clean(call.Path)
	c.beginCheckedCall(&call)
	return func(call record.Call, isSuccessful bool) {
		if c.endCheckedCall(&call, isSuccessful); isSuccessful && (call.Name == "create" || call.Name == "open") {
			checker.AddLibraryFile(call.FileID)
		}
	}
}

func (c caller) checkRead(read RestartRead, fileID uint64) {
	if checker := getResultChecker(c.rank); checker != nil {
		c.traceWrongResult(checker.CheckRead(c.rank.GetIndex(), read, fileID))
	}
}

func (c caller) traceWrongResult(wrong *WrongResult) {
	if wrong != nil {
		c.rank.BeginCall(WrongResultCall, getCallSite(c.thread))
		c.rank.EndCall(record.Call{Path: wrong.Path, NewPath: wrong.Expected, Data: []byte(wrong.Actual)}, true)
	}
}
