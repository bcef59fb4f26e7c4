// Package capture runs a program once under ptrace, and logs its changes to the traced directories and its output.
//
// The tracer is a copy of the running program, which this package's init function takes over. It executes one change
// at a time, so the order of the log is the kernel's, and it asks the kernel for paths, offsets and flags instead
// of modelling descriptors. In a rerun it holds calls at their entry, to test whether other tasks wait for them.
package capture

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"lakemoor.example/crashcut/internal/base/heap"
	"lakemoor.example/crashcut/internal/model/trace"
)

// TracerArgument and the directory of WriteRequest make the running program a tracer.
// The traced program inherits the standard streams. What it writes to the standard output becomes marks.
const TracerArgument = "crashcut-capture"

// The files in the directory of a run.
const requestName, recordsName, dataName, summaryName = "request", "records", "data", "summary"

// Request describes one run.
type Request struct {
	Directories
	// ProgramPath is executed with Arguments, which start with its name.
	ProgramPath, WorkingDirectory string
	Arguments, Environment        []string
	RecordsStacks, RecordsCloses  bool
	// PreloadedLibrary, unless empty, is the content of a shared library for LD_PRELOAD.
	PreloadedLibrary []byte
	// RecordsInput fills Summary.Input.
	RecordsInput bool
	// Rerun is nil for the baseline, the run on the user's files.
	Rerun *Rerun
}

// Rerun describes a run in a sandbox.Replica.
type Rerun struct {
	Plan
	Baseline []Step
	// Journal is undone before the program starts.
	Journal
	// Devices holds the result of ReadFileSystemDevice that each private directory has outside the sandbox.
	Devices map[string]uint64
	// HoldTime is the shortest hold beside a task that may continue by itself. No hold continues after Deadline.
	HoldTime time.Duration
	Deadline time.Time
	// MaxTimeout is the longest timeout that a hold can outlast.
	MaxTimeout time.Duration
}

// Plan selects the holds of a rerun. Unless HoldsTogether, at most one call is held at a time, so a hold is a test of that call alone.
type Plan struct {
	// StepIndexes are sorted indexes of Rerun.Baseline.
	StepIndexes []int
	// ReorderedLimit, unless 0, ends a hold after that many calls of other tasks.
	ReorderedLimit int
	// IsStrict leaves out each hold that would be Hold.IsLate, and lets none be Hold.IsShortened.
	IsStrict bool
	// IsBrief ends a hold without a result before another task overtakes it, or after a few ticks, so that one rerun tests all calls
	// for which the other tasks block. It holds a read in any task, so that result needs as many such reads as the baseline has.
	IsBrief bool
	// HoldsTogether holds all StepIndexes, which must be starts, at once. They have results only if all other steps overtake them.
	HoldsTogether bool
	// AwaitsTimeouts extends each hold past the timeouts of the calls in which the other tasks wait.
	// AwaitsLongTimeouts also includes those of Hold.HasLongTimeout.
	AwaitsTimeouts, AwaitsLongTimeouts bool
	// SkipsSleeps ends the sleeps of all tasks at once during each hold, so that a watchdog or a limited number of polls expires.
	// The clocks do not advance, so no delay can produce such a run, and it must not be judged.
	SkipsSleeps bool
	// ProbedHolds holds results of SkipsSleeps by their StepIndex. Each hold lasts until real sleeps have had the same effect.
	ProbedHolds map[int]Hold
	// IsUnowned holds the reads that their own task has not made in an earlier rerun. Only these can be held in another task,
	// which may belong to the same pool, but may as well be polling.
	IsUnowned map[int]bool
}

// StartOp is the Step.Op of a step without an effect, at which a task can be held: the start of a task or a program, whose Path
// names the process of the task, or a step with a ReadName.
const StartOp = trace.CallBegin

// Step is a call that can change a traced directory or prints, whatever its result, or a start.
type Step struct {
	// Task is the caller's path in the tree of clones, which is equal in all runs of a deterministic program.
	Task string
	Op   trace.Op
	// Path is the absolute path of the operand, and NewPath the destination of a rename or a link.
	Path, NewPath string
	// File is the regular file that Path names at the entry, or zero.
	File FileKey
	// ReadName is empty, or names a system call that reads or looks up the traced Path while a second task exists.
	ReadName string
	// StartTime and EndTime are those of the entry and the return, since the program's start.
	StartTime, EndTime time.Duration
	// HasSucceeded is false after an error, a write of 0 bytes, and an open that neither creates nor truncates.
	HasSucceeded bool
	// IsPureSync marks a step that changes nothing, so that others can execute meanwhile.
	IsPureSync bool
	// OutputLength is the number of bytes that a mark has printed.
	OutputLength int64
	// HasPeers is whether a task other than the caller's ancestor processes existed. IsAwaited is whether none did, and
	// each ancestor was blocked without a timeout on a child or a pipe. For a start, both also cover the end of the task.
	HasPeers, IsAwaited bool
	// Launcher is empty unless the caller is the first thread of an MPI rank, and otherwise names its parent.
	// IsLauncher marks such a process.
	Launcher   string
	IsLauncher bool
	// PassedBarrierCount counts the barriers of all ranks that the process had left at the entry, and EnteredBarrierCount
	// those that it has entered at the return.
	PassedBarrierCount, EnteredBarrierCount int
}

// IsRead includes an open with O_CREAT that has changed nothing, because it has only looked up its path.
func (s Step) IsRead() bool { return s.ReadName != "" || s.Op == trace.Create && !s.HasSucceeded }

// MayBelongToPool reports whether another task could make the next call of the task of s.
func (s Step) MayBelongToPool() bool {
	return s.HasPeers && s.Launcher == "" && (s.Op != StartOp || s.ReadName != "")
}

// Hold is the result of holding the call of one baseline step.
type Hold struct {
	StepIndex int
	// ReorderedCount counts the baseline steps that other tasks have made meanwhile.
	ReorderedCount int
	// IsAwaited is Step.IsAwaited at the end of a hold during which no other call has run.
	IsAwaited bool
	// IsLate is whether an earlier hold had let a step run that follows this one in the baseline.
	IsLate bool
	// IsShortened is whether it has expired early, because earlier holds had already waited for a distant step.
	IsShortened bool
	// HasPendingTimeout is whether it has expired while another task was waiting with a timeout, or a timer was pending.
	HasPendingTimeout bool
	// HasLongTimeout is its counterpart for the timeouts between 30 s and Rerun.MaxTimeout, of timers and of tasks with further steps.
	HasLongTimeout bool
	// HasSleep is whether a task was asleep at its end, or has begun a sleep since the last step that has overtaken it.
	HasSleep bool
	// SkippedTime is the sum of the sleeps that Plan.SkipsSleeps has ended in all tasks, and Duration the time that the hold has taken.
	SkippedTime, Duration time.Duration
	// IsAbandoned is whether the held task was killed, or the others have made changes or marks without a match and then blocked.
	IsAbandoned bool
}

// FileKey identifies an inode of the kernel. A new file can have the key of a deleted one.
type FileKey struct{ Device, Inode uint64 }

// RecordKind says what a Record stands for.
type RecordKind uint8

// The kinds of records.
const (
	// EventRecord has a disk call or a mark.
	EventRecord RecordKind = iota
	// InitialRecord gives the File at the Path of an initial file.
	InitialRecord
	// AnonymousRecord is the creation of File by O_TMPFILE.
	AnonymousRecord
	// CloseRecord is the close of a descriptor of File, and ExitRecord the end of a process.
	CloseRecord
	ExitRecord
	// RankOutputRecord is a mark that an MPI rank has written to its launcher, and LauncherOutputRecord one that a
	// launcher has printed.
	RankOutputRecord
	LauncherOutputRecord
)

// Record is one entry of the log.
type Record struct {
	Kind RecordKind
	// Event has no Path if the call addresses File. Its Process is a server.
	Event trace.Event
	// File is the inode that the call creates, changes or syncs.
	File FileKey
	// Task and Process are the Step.Task of the caller and of its first thread.
	Task, Process     string
	CallName, Program string
	// Stack and PythonStack start with the innermost frame. The second has only the program's own modules.
	Stack       []Frame
	PythonStack []trace.Site
	// StartIndex is, for a sync that others can overlap, the length of the log at its start. Otherwise it is 0.
	StartIndex int
}

// Frame is a call in an ELF file. Address is inside the calling instruction.
type Frame struct {
	Module, Symbol string
	Address        uint64
}

// Summary is what a run returns besides its records.
type Summary struct {
	Steps []Step
	// IsBarrierCaller holds the processes with a barrier of all ranks, and whether their first thread has made each of those.
	IsBarrierCaller map[string]bool
	// HasRelaxedRank is whether a rank has initialized MPI through Request.PreloadedLibrary, and HasSharedMPIFile whether
	// that has left an MPI_File_open on its communicator.
	HasRelaxedRank, HasSharedMPIFile bool
	// Holds omits those that Rerun.Deadline has cut short.
	Holds []Hold
	// UnreachedStarts holds the starts and reads among Plan.StepIndexes that a complete rerun has not made. The numbers of threads
	// and of polls vary between runs.
	UnreachedStarts []int
	// Input is what the program has read from its standard input.
	Input []byte
	// HasWritableMapping is whether a store could change a traced file, and HasRanks whether MPI has started any.
	HasWritableMapping, HasRanks bool
	Journal
	// Error, unless empty, describes the failure of the program or its first call that is not modelled.
	Error string
}

// Log is the result of a run.
type Log struct {
	Summary
	Records []Record
}

// WriteRequest prepares the empty directory for a run.
func WriteRequest(directory string, request Request) error {
	return writeValue(filepath.Join(directory, requestName), request)
}

func writeValue(filePath string, value any) error {
	file, err := os.Create(filePath)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(value), file.Close())
}

func readValues[Value any](filePath string, handleValue func(Value)) error {
	file, err := os.Open(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := gob.NewDecoder(bufio.NewReader(file)); ; {
		var value Value
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		handleValue(value)
	}
}

// ReadLog returns the log of the finished run in directory. The data of its writes is in one mapping.
func ReadLog(directory string) (*Log, error) {
	data, err := mapWholeFile(filepath.Join(directory, dataName))
	if err != nil {
		return nil, err
	}
	log := &Log{}
	return log, errors.Join(
		readValues(filepath.Join(directory, summaryName), func(summary Summary) { log.Summary = summary }),
		readValues(filepath.Join(directory, recordsName), func(record Record) {
			if event := &record.Event; event.Op == trace.Write {
				length := min(event.Length, int64(len(data)))
				event.Data, event.Length, data = data[:length:length], 0, data[length:]
			}
			log.Records = append(log.Records, record)
		}))
}

func mapWholeFile(filePath string) ([]byte, error) {
	file, err := os.Open(filePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return nil, err
	}
	return heap.MapFile(file, 0, int(info.Size()))
}
