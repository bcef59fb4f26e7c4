// Package changelog is the interface between the lazy evaluator, which logs the changes of a restart, and package
// secondcrash, which states the conditions under which they survive a crash.
package changelog

import (
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// Kind is the type of a Change.
type Kind uint8

// The kinds. A write or a truncate makes Size changes and one Data change.
const (
	Name Kind = iota
	Size
	Data
	Sync
)

// Entry is a directory entry with its new value. The zero Node removes it.
type Entry struct {
	Directory, Node fsview.Node
	Name            string
}

// Call describes a call of restart. A rename leads from OldPath to Path. Offset is empty unless a write has a constant one.
type Call struct{ Name, OldPath, Path, Offset string }

// Change is one effect of a call of restart. In each first crash, the changes whose Selector holds are in program order.
type Change struct {
	Kind Kind
	// Selector holds in the first crashes after which restart makes the change.
	Selector task.Condition
	// CallIndex is equal for the changes of one call. In each first crash, it increases from call to call.
	CallIndex int
	Call      Call
	// Site is the call stack.
	Site string
	// Object is the file of Size and Data, the argument of Sync, and the node that Name removes or replaces.
	// A Sync of the zero Node is syncfs.
	Object fsview.Node
	// SizeIndex numbers the Size changes of one write.
	SizeIndex int64
	// Entries are set atomically by Name. A rename has two, the destination first.
	Entries []Entry
	// Ancestors are the directories on the path to the destination of a rename.
	Ancestors []fsview.Node

	// Crash.DecideChanges sets the remaining fields. They have a meaning only where Selector holds.
	//
	// IsExecuted means that the call has begun, or for Sync that it has returned. IsDurable means that a sync or a
	// later change forces the change. IsPersisted is set for Name and Size, which are atomic.
	IsExecuted, IsDurable, IsPersisted task.Condition
}

// PathChange is a successful call of restart that creates, removes, renames or writes Path.
type PathChange struct {
	// Site is the call stack.
	Path, Site string
	// Selector holds in the crashes, or the pairs of crashes, after which restart makes the call.
	Selector task.Condition
}

// Crash is any crash during or after a restart. It is the value of task.OverlayContext.GetOverlay before the restart's phase.
type Crash interface {
	// GetRanks returns the ranks that restart, or nil for all.
	GetRanks() []int
	// ReportDependence voids the evaluation, because other ranks can observe those of GetRanks.
	ReportDependence()
	// GetVisibleFiles returns nil, or the files that the first restart reads in place of the stored ones, with the same nodes.
	GetVisibleFiles() fsview.FileSystem
	// FindUncutNode returns a stored file with the sectors of file, if those can hold data beyond its size.
	FindUncutNode(file fsview.Node) (uncut fsview.Node, isFound bool)
	GetSectorSize() int64
	// OrdersSector is trace.Guarantees.OrdersSector.
	OrdersSector() bool
	// FollowsPreviousSector reports whether a truncate of file to size clears the sector at offset only with the one before it.
	FollowsPreviousSector(file fsview.Node, size, offset int64) bool
	// ListSizes returns the ascending sizes that a write from start to end gives a file of oldSize.
	ListSizes(oldSize, start, end int64) []int64
	// ListWrittenEnds returns the offsets at which the stored data of file may end after the first crash.
	ListWrittenEnds(file fsview.Node) []int64
	// DecideChanges sets the conditions of changes, whose old nodes are those of files. A later call replaces an earlier one.
	DecideChanges(symbolic task.Symbolic, files fsview.FileSystem, changes []*Change)
	// TestLoss returns the free variable which says that one part of change is lost, unless it is durable.
	TestLoss(change *Change, part int64) task.Condition
	// AcceptsCases reports whether ProposeCases can have an effect.
	AcceptsCases() bool
	// ProposeCases precedes DecideChanges if restart continues from one of many positions. cases is nil, or a partition of the
	// first crashes that nearly decides them all.
	ProposeCases(cases []task.Condition)
	// AddPathChanges receives the changes of the last restart that the evaluation has begun, also where that fails.
	AddPathChanges(changes []PathChange)
	// IsVoid reports whether the evaluation will be repeated: by cases, or with more variables than exist.
	IsVoid() bool
}
